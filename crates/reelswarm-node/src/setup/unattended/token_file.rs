//! Reads the token from a file that a person, a spreadsheet or a deployment script has written.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use reelswarm_store::allow_missing;

use crate::admission::Token;
use crate::data_directory::{Record, describe_io_error};
use crate::error::NodeError;
use crate::text::decode_text;

/// Holds two tokens in UTF-16, so that a table of all members' tokens is recognized as one.
const MAX_FILE_BYTES: u64 = 32 << 10;
const TOKEN_PREFIX: &str = "reelswarm-invite-";

/// Returns `None` if the file does not exist.
pub(super) fn read_token_file(path: &Path) -> Result<Option<Token>, NodeError> {
    let mut bytes = Vec::new();
    let result = File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes));
    let describe_error = |problem| NodeError::other(format!("the token file {} {problem}", path.display()));
    let byte_count = allow_missing(result).map_err(describe_io_error("read", path))?;
    byte_count.map(|_| find_token(&decode_text(&bytes).0).map_err(describe_error)).transpose()
}

/// Ignores the text around the token, and line breaks inside it.
fn find_token(text: &str) -> Result<Token, &'static str> {
    let digits = match text.split(TOKEN_PREFIX).collect::<Vec<_>>()[..] {
        [_, digits] => digits,
        [_] => return Err("contains no token"),
        _ => return Err("contains several tokens; deploy to each machine only that of its member"),
    };
    let mut candidate = TOKEN_PREFIX.to_owned();
    let token = digits.split(|character: char| !character.is_ascii_hexdigit()).find_map(|part| {
        candidate.push_str(part);
        Token::decode_text(&candidate).ok()
    });
    token.ok_or("contains a token that is incomplete, corrupt or from a later release")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_is_found_in_a_row_in_quotes_and_across_lines() {
        let token = Token::build_sample([4; 16]).encode_text();
        let (start, end) = token.split_at(70);
        for text in [
            format!("member,token,expires_at\r\nben,{token},2027-01-17\r\n"),
            format!("ben\t{token}\t2027-01-17"),
            format!("“{token}”"),
            format!("{start}\r\n> {end}\n\nbye"),
        ] {
            assert_eq!(find_token(&text).map(|token| token.encode_text()), Ok(token.clone()), "{text}");
        }
        for (text, expected) in [("", "no token"), (start, "incomplete"), (&format!("{token}\n{token}"), "several")] {
            assert!(find_token(text).err().unwrap().contains(expected), "{text}");
        }
    }
}
