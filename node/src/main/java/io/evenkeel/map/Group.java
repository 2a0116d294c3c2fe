package io.evenkeel.map;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One range of the id hash and the servers that hold it.
 *
 * @param epoch rises by one with each change of leader or in-sync set, and when a lost holder
 *     returns to a group that is down. A restart skips those that a lost map is known to have used
 * @param leader a server of the in-sync set
 * @param members the servers that should hold the group. One that is in sync or an owner but no
 *     longer a member is leaving: its share is moved away, and then it is dropped from both
 * @param inSync the replicas that hold every acknowledged write; never empty
 * @param holders the servers of the last in-sync set on two machines or more, which is the last
 *     that could acknowledge a write. They are whom to ask when no in-sync replica is still running
 * @param holdersEpoch the epoch of that set
 * @param owners the servers that may serve listings of the group at this version of the map. A
 *     member becomes one in the same version in which it enters the in-sync set
 * @param generation the newest placement generation that searches see
 */
public record Group(
    int id,
    long epoch,
    int leader,
    List<Integer> members,
    List<Replica> inSync,
    List<Integer> holders,
    long holdersEpoch,
    List<Integer> owners,
    long generation) {

  public Group {
    members = List.copyOf(members);
    inSync = List.copyOf(inSync);
    holders = List.copyOf(holders);
    owners = List.copyOf(owners);
  }

  /** The server's entry in the in-sync set, which may be of an earlier run. */
  public @Nullable Replica replicaOn(int server) {
    for (Replica replica : inSync) {
      if (replica.server() == server) {
        return replica;
      }
    }
    return null;
  }

  /** The servers of the in-sync set. */
  public List<Integer> inSyncServers() {
    return inSync.stream().map(Replica::server).toList();
  }

  /** Whether the server is a member, a holder, an owner or in sync. If not, it needs no copy. */
  public boolean involves(int server) {
    Integer boxed = server;
    return members.contains(boxed)
        || holders.contains(boxed)
        || owners.contains(boxed)
        || replicaOn(server) != null;
  }

  /** Whether the server is a member with a share of the listings, and is out of the in-sync set. */
  public boolean awaits(int server) {
    return members.contains(server) && owners.contains(server) && replicaOn(server) == null;
  }

  /** This group with one more replica in sync, in the same epoch. It is for planning only. */
  public Group joinedBy(Replica joiner) {
    List<Replica> more = Stream.concat(inSync.stream(), Stream.of(joiner)).toList();
    return new Group(id, epoch, leader, members, more, holders, holdersEpoch, owners, generation);
  }

  /** The owners that are no longer members, whose shares are to be moved away. */
  public List<Integer> leavingOwners() {
    return owners.stream().filter(owner -> !members.contains(owner)).toList();
  }

  /** Whether an in-sync server may step out without lowering the number of copies below target. */
  public boolean mayRetire(int server) {
    return !members.contains(server)
        && !owners.contains(server)
        && members.size() >= 2
        && inSyncServers().containsAll(members);
  }

  /** One half of this group, in the epoch that its split begins. */
  public Group half(int halfId) {
    long lastWritable = holdersEpoch == epoch ? epoch + 1 : holdersEpoch;
    return new Group(
        halfId, epoch + 1, leader, members, inSync, holders, lastWritable, owners, generation);
  }

  public Group withId(int newId) {
    return new Group(
        newId, epoch, leader, members, inSync, holders, holdersEpoch, owners, generation);
  }

  Group withEpoch(long newEpoch) {
    return new Group(
        id, newEpoch, leader, members, inSync, holders, holdersEpoch, owners, generation);
  }

  public Group withMembers(List<Integer> newMembers) {
    return new Group(
        id, epoch, leader, newMembers, inSync, holders, holdersEpoch, owners, generation);
  }

  public Group withOwners(List<Integer> newOwners) {
    return new Group(
        id, epoch, leader, members, inSync, holders, holdersEpoch, newOwners, generation);
  }

  public Group withGeneration(long newGeneration) {
    return new Group(
        id, epoch, leader, members, inSync, holders, holdersEpoch, owners, newGeneration);
  }
}
