//! The key receipt of a project file can come only from the few devices of its roster.

use std::time::Duration;

use reelswarm_log::{Audience, ProjectAction, ProjectCommand};
use reelswarm_proto::replica::Command;

use crate::cluster::Cluster;

const NODE_COUNT: usize = 40;
/// The first share also publishes an epoch. A save that waits for a repeated request takes 500 ms longer.
const TOLERANCE: Duration = Duration::from_millis(200);

/// Returns the audience of a new project with the members of the nodes at `indices`.
fn create_project(cluster: &mut Cluster, indices: &[usize]) -> Audience {
    cluster.run_command(0, Command::ChangeProjects(ProjectCommand::Create { name: "heron".into() })).unwrap();
    let log = cluster.get_replica(0).log();
    let (project_id, _) = log.get_projects().iter_projects().next().unwrap();
    let member_ids = indices.iter().map(|&index| log.get_member_id(cluster.get_device_id(index)).unwrap());
    let command = ProjectCommand::Update { project_id, action: ProjectAction::AddMembers(member_ids.collect()) };
    cluster.run_command(0, Command::ChangeProjects(command)).unwrap();
    cluster.wait_until_converged();
    Audience::Project(project_id)
}

fn measure_save(cluster: &mut Cluster, audience: Audience) -> Duration {
    let file_id = cluster.begin_share_with(1, 1000, 2, Some(audience));
    cluster.finish_share(1, file_id);
    cluster.wait_until_saved(1, file_id)
}

#[test]
fn project_of_two_in_a_large_group_saves_as_fast_as_the_group() {
    let mut cluster = Cluster::new(&"ab".repeat(NODE_COUNT / 2), 1);
    let project = create_project(&mut cluster, &[1, NODE_COUNT - 1]);
    let [group_time, project_time] = [Audience::Everyone, project]
        .map(|audience| (0..8).map(|_| measure_save(&mut cluster, audience)).max().unwrap());
    assert!(project_time <= group_time + TOLERANCE, "group_time={group_time:?}, project_time={project_time:?}");
}

#[test]
fn project_file_is_pending_until_another_machine_has_its_key() {
    let mut cluster = Cluster::new("aaaabb", 1);
    let project = create_project(&mut cluster, &[1, 5]);
    cluster.stop_node(5);
    let file_id = cluster.begin_share_with(1, 1000, 2, Some(project));
    cluster.finish_share(1, file_id);
    cluster.advance_clock(Duration::from_secs(30));
    // The replica has given the file its second site meanwhile.
    assert_eq!(cluster.list_pinners(file_id).len(), 3);
    cluster.assert_pending(1, file_id, "key");

    cluster.start_node(5);
    cluster.wait_until_saved(1, file_id);
}
