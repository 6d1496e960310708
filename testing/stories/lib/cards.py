"""People with a card, and their further computers."""
from office import Peer
from upkeep import secret


class Card:
    def __init__(self, owner: Peer) -> None:
        made = owner.ask("device", "setup")
        self.owner, self.text, self.keys = owner, made["card"], [it["key"] for it in made["keys"]]
        self.phrase = secret(owner.name + ".phrase", made["phrase"])

    def link(self, device: int) -> Peer:
        """Another computer, with its dossiers from the first, whose peer must be running."""
        computer = Peer(f"{self.owner.name}{device}")
        number = ["--device", device] if device != 2 else []
        computer.ask("device", "link", self.owner.ask("id")["peer"], "--phrase-file", self.phrase, *number)
        computer.key = self.keys[device - 1]
        return computer

    def report_lost(self, device: int, at: Peer) -> dict:
        return at.ask("device", "lost", "--device", device, "--phrase-file", self.phrase)
