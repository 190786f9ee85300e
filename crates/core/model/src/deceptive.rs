//! The characters with which a text can look like another text to its reviewer.

/// Whether a character must be shown as an escape code. It is a control character other than a tab, or
/// it reorders text, ends a line for some compilers, or is invisible. The joiners and selectors that
/// emoji and several scripts need are left alone.
pub fn is_deceptive(letter: char) -> bool {
    (letter.is_control() && letter != '\t')
        || matches!(
            letter,
            '\u{61c}' | '\u{115f}' | '\u{1160}' | '\u{200b}' | '\u{200e}' | '\u{200f}'
                | '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{3164}' | '\u{ffa0}'
                | '\u{e0000}'..='\u{e01ef}'
        )
}
