//! Executes the commands of the local user.
//!
//! Each write carries at most one command, so every command is checked against a log that has its predecessors.

use reelswarm_crypto::{FileId, FileKey, MAX_FILE_BYTES, SigningKey};
use reelswarm_log::{
    Audience, Author, AuthorError, FileDescription, FileState, Manifest, MemberId, Recipient, RemovalTarget,
    VerifiedEntry,
};

use super::{
    Action, Command, CommandId, CommandOutput, MAX_COPY_COUNT, MIN_COPY_COUNT, Replica, ReplicaError, SpacePurpose,
};
use crate::durability::SeedIntent;

/// Commands that wait for the disk. Further ones fail.
const MAX_QUEUED_COMMANDS: usize = 4096;
/// Bounds the key wrapping and signing of one command, during which no message is handled.
const MAX_GRANTS_PER_WRITE: usize = 32;

/// The reply to a command, and the entries that have to be durable before it.
type CommandResult = Result<(CommandOutput, Vec<VerifiedEntry>), ReplicaError>;

/// The local state before a command that changes it ahead of its write.
pub(super) enum Rollback {
    Seeding(FileId, SeedIntent),
    Draining(bool),
}

fn attach_root_key<'a>(author: Author<'a>, root_key: Option<&'a SigningKey>) -> Author<'a> {
    root_key.map_or(author, |root_key| author.with_root_key(root_key))
}

impl Replica {
    /// Checks that this device may submit a [`Command::Remove`] of `target`.
    pub fn check_removal_authority(
        &self,
        target: RemovalTarget,
        root_key: Option<&SigningKey>,
    ) -> Result<(), AuthorError> {
        attach_root_key(self.core.get_author(), root_key).check_removal(target)
    }

    /// Checks that this device may submit a [`Command::Discard`] for `member_id`.
    pub fn check_discard_authority(
        &self,
        member_id: MemberId,
        root_key: Option<&SigningKey>,
    ) -> Result<(), AuthorError> {
        attach_root_key(self.core.get_author(), root_key).check_discard_authority(member_id)
    }

    /// Checks that this device may submit a [`Command::Retract`] of `file_id`.
    pub fn check_retraction(&self, file_id: FileId) -> Result<(), ReplicaError> {
        self.require_state(file_id, |state| state.is_listed() || state.is_restorable() || state == FileState::Offered)?;
        self.require_sharer(file_id)
    }

    /// Checks that this device may submit a [`Command::Reshare`] of `file_id`.
    pub fn check_reshare(&self, file_id: FileId) -> Result<(), ReplicaError> {
        self.require_state(file_id, |state| state == FileState::Live)?;
        self.require_sharer(file_id)?;
        self.unwrap_file_key(file_id).map(drop).map_err(|_| AuthorError::NoFileKey(file_id).into())
    }

    pub(super) fn enqueue_command(&mut self, command_id: CommandId, command: Command) {
        if matches!(command, Command::ReserveSpace { .. } | Command::CollectGarbage) {
            let result = self.execute_command(command).map(|(output, _)| output);
            // The deletions that the command caused precede its completion.
            self.advance_durability();
            self.complete_command(command_id, result);
        } else if self.commands.len() >= MAX_QUEUED_COMMANDS {
            self.complete_command(command_id, Err(ReplicaError::TooManyCommands(MAX_QUEUED_COMMANDS)));
        } else {
            self.commands.push_back((command_id, command));
        }
    }

    pub(super) fn complete_command(&mut self, command_id: CommandId, result: Result<CommandOutput, ReplicaError>) {
        self.actions.push_back(Action::CompleteCommand { command_id, result });
    }

    pub(super) fn prepare_rollback(&self, command: &Command) -> Option<Rollback> {
        match *command {
            Command::Seed(file_id) | Command::Unseed(file_id) => {
                Some(Rollback::Seeding(file_id, self.durability.copies.get_seed_intent(file_id)))
            }
            Command::SetDraining(_) => Some(Rollback::Draining(self.get_storage_status().is_draining)),
            _ => None,
        }
    }

    pub(super) fn apply_rollback(&mut self, rollback: Rollback) {
        match rollback {
            Rollback::Seeding(file_id, intent) => self.durability.copies.set_seed_intent(file_id, intent),
            Rollback::Draining(is_draining) => self.durability.set_draining(is_draining, &self.core.log),
        }
    }

    pub(super) fn execute_command(&mut self, command: Command) -> CommandResult {
        let (author, log) = (self.core.get_author(), &self.core.log);
        let entries = match command {
            Command::BeginShare { description, replaced_id, audience, recipients } => {
                return self.begin_share(description, replaced_id, audience, &recipients);
            }
            Command::BeginAdoption(original_id) => {
                let (file_id, file_key) = self.generate_file();
                let entries = self.core.get_author().offer_adoption(file_id, &file_key, original_id, &mut self.rng)?;
                self.next_share_number.counter += 1;
                return Ok((CommandOutput::ShareBegun { file_id, file_key }, entries));
            }
            Command::ReportAdoptions(file_ids) => {
                let saved_ids = file_ids.into_iter().filter(|&file_id| self.is_share_saved(file_id));
                saved_ids.map(|file_id| author.report_saved_adoption(file_id)).collect::<Result<Vec<_>, _>>()?.concat()
            }
            Command::FinishShare { file_id, manifest_root, sealed_digest, record } => {
                self.finish_share(file_id, Manifest { root: manifest_root, sealed_digest }, &record)?
            }
            Command::FailShare { file_id, reason } => {
                let is_sealing = self.durability.is_sealing(file_id, log.get_file_state(file_id));
                self.durability.fail_share(file_id, reason, log);
                if is_sealing { author.abandon_offer(file_id)? } else { Vec::new() }
            }
            Command::Retract(file_id) => self.retract_files(&[file_id])?,
            Command::RetractAll(file_ids) => self.retract_files(&file_ids)?,
            Command::Reshare(file_id) => author.grant_file(file_id, &mut self.rng)?,
            Command::ReshareBatch { file_ids, reviewed_ids } => {
                if let Some((&file_id, reviewed_ids)) = file_ids.first().zip(reviewed_ids)
                    && !log.list_audience_members(log.get_file_audience(file_id)).is_subset(&reviewed_ids)
                {
                    return Err(ReplicaError::UnreviewedMember);
                }
                return self.reshare_files(&file_ids);
            }
            Command::Send { file_id, recipients, sent_at_unix_seconds } => {
                author.send_file(file_id, &recipients, sent_at_unix_seconds)?
            }
            Command::Seed(file_id) => {
                self.require_state(file_id, |state| state == FileState::Live)?;
                self.durability.copies.seed_file(file_id, self.core.get_context())?;
                self.registers.expedite_holdings(&self.core);
                Vec::new()
            }
            Command::Unseed(file_id) => {
                self.require_state(file_id, |state| state.is_listed() || state == FileState::Voided)?;
                self.durability.copies.unseed_file(file_id);
                Vec::new()
            }
            Command::Invite { invite, role, root_key } => {
                attach_root_key(author, root_key.as_deref()).announce_invitation(invite, role)?
            }
            Command::Admit { request, .. } if log.is_current(request.device_id) => Vec::new(),
            Command::Admit { request, token_id, root_key } => attach_root_key(author, root_key.as_deref())
                .admit_device_with_token(request, token_id, &mut self.rng)?,
            Command::Remove { targets, expired_retractions, root_key } => {
                let author = attach_root_key(author, root_key.as_deref());
                // Only removals leave entries to finalize, so doing it for the earlier ones at each bounds them.
                let results = targets.iter().map(|&target| author.remove_target(target));
                results
                    .chain([author.finalize_removals(&targets, &expired_retractions)])
                    .collect::<Result<Vec<_>, _>>()?
                    .concat()
            }
            Command::RemoveAndReject { targets, undone, root_key } => {
                let author = attach_root_key(author, root_key.as_deref());
                let results = targets.into_iter().map(|target| author.remove_and_reject(target, &undone));
                results.collect::<Result<Vec<_>, _>>()?.concat()
            }
            Command::Confirm { effects, root_key } => {
                attach_root_key(author, root_key.as_deref()).confirm_effects(&effects)?
            }
            Command::Reject { target, effects, kept_targets, undone, root_key } => {
                let author = attach_root_key(author, root_key.as_deref());
                [author.reject_entries(target, &effects, &kept_targets)?, author.undo_changes(&undone)?].concat()
            }
            Command::Undo { changes, root_key } => {
                attach_root_key(author, root_key.as_deref()).undo_changes(&changes)?
            }
            Command::RestoreShare { file_id, root_key } => {
                attach_root_key(author, root_key.as_deref()).restore_share(file_id)?
            }
            Command::Discard { member_id, file_ids, root_key } => {
                attach_root_key(author, root_key.as_deref()).discard_files(member_id, &file_ids)?
            }
            Command::ChangeSite(change) => author.change_site(change)?,
            Command::ChangeProjects(command) => author.change_projects(command)?,
            Command::RemoveWatch { rule_id, generation } => author.remove_watch(&rule_id, generation)?,
            Command::SetDeviceInfo(info) => {
                self.registers.set_device_info(info.clone());
                author.set_device_info(info)?
            }
            Command::ReserveSpace { file_id, size_bytes, purpose } => {
                let result = self.durability.copies.reserve_space(file_id, size_bytes, purpose, self.core.now);
                if result.is_err() && purpose == SpacePurpose::Rescue {
                    // The removed device offers its copy again.
                    self.durability.displace_spare_pins(size_bytes, self.core.get_context());
                }
                return Ok((CommandOutput::SpaceReserved(result?), Vec::new()));
            }
            Command::CollectGarbage => {
                return Ok((CommandOutput::FreedBytes(self.durability.copies.collect_garbage()), Vec::new()));
            }
            Command::PinRetainedFile(file) => {
                self.durability.copies.pin_retained_file(file, self.core.get_context())?;
                Vec::new()
            }
            Command::RecordRetainingHolders { file_id, holders, should_release } => {
                let should_release = should_release && self.is_releasing_retained_pin(file_id);
                self.durability.copies.record_retaining_holders(file_id, holders, should_release);
                Vec::new()
            }
            Command::SetDraining(is_draining) => {
                self.durability.set_draining(is_draining, log);
                Vec::new()
            }
        };
        Ok((CommandOutput::Done, entries))
    }

    /// Fails unless this device is current and the state of `file_id` passes `is_allowed`.
    fn require_state(&self, file_id: FileId, is_allowed: impl Fn(FileState) -> bool) -> Result<(), ReplicaError> {
        if !self.core.log.is_current(self.core.device_id) {
            return Err(AuthorError::NotCurrent.into());
        }
        let state = self.core.log.get_file_state(file_id);
        is_allowed(state).then_some(()).ok_or(ReplicaError::FileNotLive { file_id, state })
    }

    fn retract_files(&self, file_ids: &[FileId]) -> Result<Vec<VerifiedEntry>, ReplicaError> {
        file_ids.iter().try_for_each(|&file_id| self.check_retraction(file_id))?;
        Ok(self.core.get_author().retract_files(file_ids)?)
    }

    fn reshare_files(&mut self, file_ids: &[FileId]) -> CommandResult {
        let (mut entries, mut file_count) = (Vec::new(), 0);
        for &file_id in file_ids.iter().take(MAX_GRANTS_PER_WRITE) {
            entries.extend(self.core.get_author().grant_file(file_id, &mut self.rng)?);
            file_count += 1;
            // A `Rekey` or `Withhold` has to be in the log before the next grant, which would otherwise sign another.
            if entries.len() > file_count {
                break;
            }
        }
        Ok((CommandOutput::ResharedCount(file_count), entries))
    }

    fn require_sharer(&self, file_id: FileId) -> Result<(), ReplicaError> {
        let log = &self.core.log;
        let is_sharer = log.get_member_id(file_id.device()) == log.get_member_id(self.core.device_id);
        is_sharer.then_some(()).ok_or(AuthorError::NotSharer(file_id).into())
    }

    fn begin_share(
        &mut self,
        description: FileDescription,
        replaced_id: Option<FileId>,
        audience: Option<Audience>,
        recipients: &[Recipient],
    ) -> CommandResult {
        if !(MIN_COPY_COUNT..=MAX_COPY_COUNT).contains(&description.copy_count) {
            return Err(ReplicaError::InvalidCopyCount(description.copy_count));
        }
        if description.size_bytes > MAX_FILE_BYTES {
            return Err(ReplicaError::FileTooLarge { size_bytes: description.size_bytes });
        }
        let (file_id, file_key) = self.generate_file();
        let (author, shared_at) = (self.core.get_author(), description.shared_at_unix_seconds);
        let mut entries = author.offer_file(file_id, &file_key, description, replaced_id, audience, &mut self.rng)?;
        entries.extend(author.sign_sends(file_id, recipients, shared_at)?);
        self.next_share_number.counter += 1;
        Ok((CommandOutput::ShareBegun { file_id, file_key }, entries))
    }

    /// The caller advances `next_share_number` once it has signed an offer.
    fn generate_file(&mut self) -> (FileId, FileKey) {
        let file_key = FileKey::generate(&mut self.rng);
        (file_key.compute_file_id(self.next_share_number), file_key)
    }

    fn finish_share(
        &mut self,
        file_id: FileId,
        manifest: Manifest,
        record: &[u8],
    ) -> Result<Vec<VerifiedEntry>, ReplicaError> {
        self.require_state(file_id, |state| self.durability.is_sealing(file_id, state))?;
        let description = self.core.log.get_file(file_id).expect("an offered file has an entry").description;
        let (file_key, size_bytes) = (self.unwrap_file_key(file_id)?, description.size_bytes);
        let entries =
            self.core.get_author().share_file(file_id, &file_key, description, manifest, record, &mut self.rng)?;
        self.durability.finish_share(file_id, size_bytes, self.core.now);
        self.registers.schedule_publication(self.core.now);
        Ok(entries)
    }
}
