//! A symbol font draws "m" as μ and "þ" as a ticked box, and Word may store those at U+F000 and on.

/// What the font Symbol draws from 0x20 on, and from 0xa0 on.
const SYMBOL_LOW: &str = " !∀#∃%&∍()*+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}~";
const SYMBOL_HIGH: &str = "€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑";
/// The signs of Wingdings that say something in a form: boxes, ticks and crosses.
const WINGDINGS: [(u8, char); 8] = [
    (0x6f, '☐'),
    (0x71, '☐'),
    (0xa8, '☐'),
    (0x78, '☒'),
    (0xfb, '✗'),
    (0xfc, '✓'),
    (0xfd, '☒'),
    (0xfe, '☑'),
];
/// How the names of the other fonts of symbols begin.
const OTHERS: [&str; 10] = [
    "wingdings",
    "webdings",
    "wp ",
    "wp-",
    "mt extra",
    "marlett",
    "monotype sorts",
    "zapf dingbats",
    "zapfdingbats",
    "bookshelf symbol",
];

/// The characters that a font draws for some text. One that is not known is U+FFFD, and no false letter.
pub fn in_font(text: &str, font: &str) -> String {
    let font = font.to_lowercase();
    let is_symbolic = font == "symbol" || OTHERS.iter().any(|it| font.starts_with(it));
    let drawn = |char: char| {
        let code = match char {
            '\u{f000}'..='\u{f0ff}' => u32::from(char) as u8,
            '!'..='\u{9f}' | '\u{a1}'..='\u{ff}' if is_symbolic => u32::from(char) as u8,
            _ => return char,
        };
        let known = match (&*font, code) {
            ("symbol", 0x20..0x7f) => SYMBOL_LOW.chars().nth(usize::from(code) - 0x20),
            ("symbol", 0xa0..) => SYMBOL_HIGH.chars().nth(usize::from(code) - 0xa0),
            ("wingdings", _) => WINGDINGS.iter().find(|it| it.0 == code).map(|it| it.1),
            _ => None,
        };
        known.unwrap_or(char::REPLACEMENT_CHARACTER)
    };
    text.chars().map(drawn).collect()
}
