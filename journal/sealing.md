# Sealing a home

A seized laptop held every dossier and its owner's key in the clear. A passphrase has to be offered at first run, while the peer is
running, and a crash while sealing may lose nothing.

| Option | Why not, or why |
|---|---|
| SQLCipher | Salvage could not find its pieces, one wrong byte would lose a page, and records lie outside it |
| Encrypt when the user seals, by rewriting each file | The peer must stop, or every open log must change its cipher in mid-life. There are two formats and a half-sealed state, damaged files that were kept as evidence need a third, and the old text stays in the disk's free space. |
| Always encrypt, under a random key that the passphrase and the phrase each wrap | The same as the next, but with one more secret that can be lost, and with it every log |
| **Always encrypt, under a key derived from the owner's own** | Sealing writes two files of 112 bytes and overwrites two. There is one format, and no text is ever on the disk in the clear. The recovery phrase is simply the key, so it opens a surviving disk and also makes a new laptop its owner's. |

Encryption took the place of two mechanisms. Each block had a BLAKE3 checksum, and was masked with it so that nobody could plant a
false piece by pasting one. GCM's tag is now the checksum and its ciphertext needs no mask, so a piece has the same size and layout as before.

## What it costs

There is no unencrypted build to compare with, so the cipher's time was read from a profile of real peers on two million operations. That counts QUIC's use of it too.

| | AES-GCM takes | Of | Target |
|---|---|---|---|
| Opening (`bench start`, 30 trials) | 5 ms | 280 ms on that machine: 2% | a tenth |
| A catch-up on loopback (`bench catch-up`, 30 trials) | 1 ms, on both laptops together | 60 ms: 2% | a tenth |

Opening decrypts the whole log and the snapshot, so that share will grow as the rest gets quicker.

- **A home that loses both copies of its key loses its logs**, unless its owner has the phrase. Before, they could be read under a new key.
  So a home that has logs never makes itself a new key, and says how to recover.
- **A log is no longer a file that any home can use.** The lab copied one base log into 300 homes, and now writes each.
- **An older backup of the home holds the key unsealed**, and so opens the newer disk too. It always held the key, with which its finder
  could fetch everything from a colleague.
- The key's old files are overwritten, but an SSD may keep their bytes. Sealing before the first dossier does not change that, so the guide
  still asks for the computer's own disk encryption.

## What I got wrong

I expected salvage to work unchanged, and the test of a crash during a repair said otherwise. Salvage knew two copies of a block by their equal
checksums. With a random salt, the copy in the rebuilt file and the one in the old journal differ, so blocks came back twice. It now compares what they hold.

## The keychain

The keychain holds a random passphrase, and the home is sealed under that like any other. Putting the key itself there would save Argon2's time
at each start, but would be a third way to keep a key, with its own crashes to survive. The `keyring` crate reaches macOS, Windows and the Secret Service.
Only the last has been tested, against GNOME's daemon on a private bus. The passphrase is read back before it is used, since a keychain that keeps
nothing would otherwise lose the home.
