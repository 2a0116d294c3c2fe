package io.evenkeel.map;

import static io.evenkeel.map.Outcome.Reason.CONFLICT;
import static io.evenkeel.map.Outcome.Reason.INVALID;
import static io.evenkeel.map.Rejection.unless;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * The commands that change groups.
 *
 * <p>Invariants: the leader is in sync; members are on different machines; every in-sync member is
 * an owner; and an in-sync set shares a replica with the one before, unless all of those have
 * provably stopped.
 */
final class GroupRules {
  private static final int FIRST_SEAT_FILLS_LEVEL = 18;

  private final Draft draft;
  private final SortedMap<Integer, Long> membersChangedAt;

  GroupRules(Draft draft, SortedMap<Integer, Long> membersChangedAt) {
    this.draft = draft;
    this.membersChangedAt = membersChangedAt;
  }

  void layOut(Command.LayOut command) {
    unless(draft.groupCount() == 0, CONFLICT, "the groups are laid out already");
    command.members().forEach(this::checkMembers);
    for (List<Integer> members : command.members()) {
      List<Replica> inSync = members.stream().map(id -> draft.server(id).replica()).toList();
      draft.put(
          new Group(
              draft.groupCount(), 1, members.getFirst(), members, inSync, members, 1, members, 0));
    }
  }

  void want(Command.WantGroups command) {
    unless(draft.groupCount() > 0, CONFLICT, "the groups are not laid out");
    if (command.count() > Math.max(draft.groupCount(), draft.growth.wanted())) {
      int founded = draft.growth.equals(Growth.NONE) ? draft.groupCount() : draft.growth.founded();
      draft.growth = new Growth(founded, command.count());
    }
  }

  void split(Command.Split command, Commits commits) {
    Group group = atEpoch(command.group(), command.epoch());
    int child = draft.groupCount();
    unless(
        child < draft.growth.wanted()
            && new Ranges(draft.growth.founded(), child).nextToSplit() == group.id(),
        CONFLICT,
        "it is not this group's turn to split");
    draft.put(group.half(group.id()));
    draft.put(group.half(child));
    commits.split(group.id(), child);
  }

  void change(Command.ChangeGroup command) {
    change(atEpoch(command.group(), command.epoch()), command, false);
  }

  void recover(Command.Recover command, Commits commits) {
    Group group = atEpoch(command.group(), command.epoch());
    Replica best = command.replica();
    boolean holdersLost =
        group.holders().stream().allMatch(id -> draft.server(id).state() == ServerInfo.State.GONE);
    boolean mayLackWrites = holdersLost || draft.indexes.isEmpty();
    boolean admitted =
        holdersLost
            || (!group.holders().contains(best.server())
                && draft.whole().returnedHolders(group).contains(best.server()));
    // A late proposal from a run that has ended says nothing about the disks of today.
    checkEntering(group, best, admitted);
    if (!mayLackWrites && command.end() != null) {
      commits.checkRestart(command.end());
    }
    change(
        withMoreOwners(group, command.owners()).withEpoch(commits.lastEpoch(group)),
        new Command.ChangeGroup(group.id(), group.epoch(), best.server(), List.of(best), true),
        admitted);
    commits.restarted(command, mayLackWrites, draft);
  }

  void resign(Command.Resign command) {
    Group group = atEpoch(command.group(), command.epoch());
    Replica successor = command.successor();
    unless(group.inSync().size() == 1, INVALID, "only a group's one replica can resign");
    unless(group.holders().contains(successor.server()), INVALID, "the successor must be a holder");
    checkEntering(group, successor, false);
    beginEpoch(withMoreOwners(group, command.owners()), successor.server(), List.of(successor));
  }

  private Group withMoreOwners(Group group, List<Integer> owners) {
    return group.withOwners(
        Stream.concat(group.owners().stream(), owners.stream())
            .map(id -> draft.server(id).id())
            .distinct()
            .toList());
  }

  private void change(Group group, Command.ChangeGroup command, boolean anyMayEnter) {
    List<Integer> servers = command.inSync().stream().map(Replica::server).toList();
    unless(servers.contains(command.leader()), INVALID, "the leader must be in sync");
    unless(isDistinct(servers), INVALID, "a server can be in sync only once");
    List<Replica> entering =
        command.inSync().stream().filter(replica -> !group.inSync().contains(replica)).toList();
    entering.forEach(replica -> checkEntering(group, replica, anyMayEnter));
    if (Collections.disjoint(group.inSync(), command.inSync())) {
      unless(command.recovery(), INVALID, "the new in-sync set must keep a replica of the last");
      unless(
          group.inSync().stream().allMatch(draft::hasEnded),
          CONFLICT,
          "a replica of the last in-sync set may still be running");
    }
    if (givesUpOnAServer(group, command.inSync())) {
      draft.giveUpOnAServer();
    }
    beginEpoch(group, command.leader(), command.inSync());
  }

  /** Whether it evicts a run that has not ended, or goes on without a lost holder. */
  private boolean givesUpOnAServer(Group group, List<Replica> inSync) {
    return group.holders().stream()
            .anyMatch(id -> draft.server(id).state() == ServerInfo.State.GONE)
        || group.inSync().stream()
            .anyMatch(
                run ->
                    !inSync.contains(run)
                        && !draft.hasEnded(run)
                        && !group.mayRetire(run.server()));
  }

  private void beginEpoch(Group group, int leader, List<Replica> inSync) {
    List<Integer> servers = inSync.stream().map(Replica::server).toList();
    // No listing could move to or from an owner while it was out of sync, and no write waited.
    inSync.stream()
        .filter(replica -> !group.inSync().contains(replica))
        .map(Replica::server)
        .filter(group.owners()::contains)
        .forEach(this::returned);
    boolean writable = draft.machinesOf(servers) >= 2;
    if (writable && replacesMostHolders(group, servers)) {
      draft.noteAbsence(); // Under an older map, those holders could go on by themselves.
    }
    draft.put(
        new Group(
            group.id(),
            group.epoch() + 1,
            leader,
            group.members(),
            inSync,
            writable ? servers : group.holders(),
            writable ? group.epoch() + 1 : group.holdersEpoch(),
            owners(group.owners(), group.members(), servers),
            group.generation()));
  }

  private void returned(int server) {
    long version = draft.base().featureLevel() >= ServerInfo.RETURNS_LEVEL ? draft.version() : 0;
    draft.put(draft.server(server).withFilling(true).withReturnedAt(version));
  }

  /** Holders that are all still members and up are only waiting their turn after a restart. */
  private boolean replacesMostHolders(Group group, List<Integer> next) {
    List<Integer> left = group.holders().stream().filter(id -> !next.contains(id)).toList();
    return 2 * left.size() >= group.holders().size()
        && left.stream().anyMatch(id -> !draft.server(id).live() || !group.members().contains(id));
  }

  private void checkEntering(Group group, Replica replica, boolean anyMayEnter) {
    ServerInfo server = draft.server(replica.server());
    unless(server.state() != ServerInfo.State.GONE, CONFLICT, server.name() + " is gone");
    unless(server.replica().equals(replica), CONFLICT, server.name() + " has another boot id");
    unless(
        anyMayEnter
            || group.members().contains(server.id())
            || group.holders().contains(server.id()),
        CONFLICT,
        server.name() + " is neither a member nor a holder");
  }

  void publish(Command.PublishGeneration command) {
    Group group = atEpoch(command.group(), command.epoch());
    draft.put(group.withGeneration(Math.max(group.generation(), command.generation())));
  }

  void dropOwner(Command.DropOwner command) {
    Group group = atEpoch(command.group(), command.epoch());
    unless(group.generation() == command.generation(), CONFLICT, "the generation has changed");
    // Otherwise a late copy could drop a server that has come back, been filled and left again.
    unless(
        membersChangedAt.getOrDefault(group.id(), 0L) <= command.mapVersion(),
        CONFLICT,
        "the members have changed");
    unless(!group.members().contains(command.server()), INVALID, "a member stays an owner");
    draft.put(
        group.withOwners(group.owners().stream().filter(id -> id != command.server()).toList()));
  }

  void setMembers(Command.SetMembers command) {
    Group group = draft.group(command.group());
    unless(group.members().equals(command.expected()), CONFLICT, "the members have changed");
    checkMembers(command.members());
    for (int member : command.members()) {
      unless(
          group.members().contains(member) || draft.server(member).state() == ServerInfo.State.UP,
          CONFLICT,
          "a new member must be up");
    }
    command.members().stream().filter(id -> !group.members().contains(id)).forEach(this::seat);
    membersChangedAt.put(group.id(), draft.version());
    draft.put(
        group
            .withMembers(command.members())
            .withOwners(owners(group.owners(), command.members(), group.inSyncServers())));
  }

  /** A server that had no group enters the words' means with nothing. */
  private void seat(int id) {
    ServerInfo server = draft.server(id);
    ClusterMap before = draft.base();
    if (before.featureLevel() >= FIRST_SEAT_FILLS_LEVEL
        && !server.filling()
        && before.groups().stream().noneMatch(group -> group.members().contains(id))) {
      draft.put(server.withFilling(true));
    }
  }

  private void checkMembers(List<Integer> members) {
    unless(
        !members.isEmpty() && draft.machinesOf(members) == members.size(),
        INVALID,
        "a group needs members, each on a machine of its own");
  }

  private Group atEpoch(int id, long epoch) {
    Group group = draft.group(id);
    unless(group.epoch() == epoch, CONFLICT, "the epoch has changed");
    return group;
  }

  private static List<Integer> owners(
      List<Integer> owners, List<Integer> members, List<Integer> inSync) {
    return Stream.concat(owners.stream(), members.stream().filter(inSync::contains))
        .distinct()
        .toList();
  }

  private static boolean isDistinct(List<Integer> ids) {
    return ids.stream().distinct().count() == ids.size();
  }
}
