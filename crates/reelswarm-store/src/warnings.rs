//! Collects what a share or a fetch has left out, for the user.

/// A directory can have the same problem with each of its 500,000 items.
const MAX_MESSAGE_COUNT: usize = 5;

#[derive(Default)]
pub(crate) struct Warnings {
    messages: Vec<String>,
    omitted_count: usize,
}

impl Warnings {
    pub fn add_message(&mut self, message: String) {
        if self.messages.len() < MAX_MESSAGE_COUNT {
            self.messages.push(message);
        } else {
            self.omitted_count += 1;
        }
    }

    pub fn into_messages(mut self) -> Vec<String> {
        self.messages.extend((self.omitted_count > 0).then(|| format!("{} more warnings", self.omitted_count)));
        self.messages
    }
}
