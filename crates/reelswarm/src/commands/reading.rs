//! `play` and `contents`.

use reelswarm_node::NodeError;
use reelswarm_node::api::item_messages::{ItemKind, ListContents, PlayFile};
use reelswarm_node::api::messages::Seconds;

use super::CommandResult;
use super::launcher::{OPENER_PROGRAM, start_program};
use crate::arguments::PlayArguments;
use crate::output::table::render_table;
use crate::output::text::{format_size, format_variant};
use crate::output::{print_diagnostic, print_warnings};
use crate::session::Session;

/// In order of preference. A browser lacks most codecs of post-production.
const PLAYER_PROGRAMS: [&str; 5] = ["mpv", "vlc", "/Applications/VLC.app/Contents/MacOS/VLC", "ffplay", OPENER_PROGRAM];

pub async fn play_file(session: &Session, arguments: PlayArguments) -> CommandResult {
    let PlayArguments { selector, latest, path, player, no_open, timeout } = arguments;
    let request =
        PlayFile { file: selector.file.clone(), latest, path, requires_confirmation: false, timeout_seconds: timeout };
    let address = session.send_with_progress(request, async || session.sample_transfer(&selector.file).await).await?;
    print_warnings(&address.warnings);
    if !no_open {
        start_player(player.as_deref(), &address.url)?;
    }
    session.format.print_result(&address, |address| address.url.clone())
}

fn start_player(player: Option<&str>, url: &str) -> Result<(), NodeError> {
    if let Some(player) = player {
        return start_program(player, url)
            .map_err(|error| NodeError::from_io(format!("cannot run the player {player:?}"), error));
    }
    if PLAYER_PROGRAMS.iter().all(|program| start_program(program, url).is_err()) {
        print_diagnostic(
            "warning: none of mpv, VLC and ffplay is installed; open the address in a player, or pass --player",
        );
    }
    Ok(())
}

pub async fn list_contents(session: &Session, file: String, timeout: Option<Seconds>) -> CommandResult {
    let request = ListContents { file: file.clone(), timeout_seconds: timeout };
    let contents = session.send_with_progress(request, async || session.sample_transfer(&file).await).await?;
    session.format.print_result(&contents, |contents| {
        let rows = contents.entries.iter().map(|item| {
            let size = matches!(item.kind, ItemKind::File).then(|| format_size(item.size_bytes));
            [format_variant(item.kind), size.unwrap_or_default(), item.path.clone()]
        });
        render_table(["KIND", "SIZE", "PATH"], rows, "The directory is empty.")
    })
}
