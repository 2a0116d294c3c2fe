package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request to change the map. Each is harmless when it arrives late or twice. */
public sealed interface Command {
  /** Changes nothing, and by itself writes nothing. Its outcome tells the newest version. */
  Command NOTHING = new PinWords(List.of(), List.of());

  /** The length of the definitions that it carries, which are all that makes a command large. */
  static long definitionChars(Command command) {
    return switch (command) {
      case AsOf asOf -> definitionChars(asOf.order());
      case CreateIndex create -> create.definition().length();
      case UpdateIndex update -> update.definition().length();
      case ChangeIndexes change ->
          change.redefined().values().stream().mapToLong(String::length).sum()
              + (change.created() == null ? 0 : change.created().definition().length());
      case Adopt(ClusterMap found) -> IndexInfo.definitionChars(found.indexes());
      case Merge(ClusterMap found) -> IndexInfo.definitionChars(found.indexes());
      default -> 0;
    };
  }

  /**
   * A person's command, which does not say what it expects to find. It travels in an {@link AsOf},
   * or a late copy could take effect after the person was told that it was refused.
   */
  sealed interface Order extends Command {}

  /**
   * An order that is judged against exactly that version of the map, and is outdated at any other.
   * So every copy of it that is judged at all meets the same fate.
   */
  record AsOf(long mapVersion, Order order) implements Command {}

  /**
   * Follows a request's command in the log, and tells every coordinator of its {@link Intent}. It
   * makes no version.
   *
   * @param ageNanos how long before this was sent the request reached its router, at least
   * @param heldNanos how much earlier it may have been made
   * @param lastTry whether its router will refuse it if it is {@linkplain Outcome.Late late}
   * @param onlyAsks whether it is judged, though it follows no change, and then forgotten
   */
  @Since(NoteIntent.LEVEL)
  record NoteIntent(
      long request,
      List<Wish> wishes,
      long ageNanos,
      long heldNanos,
      boolean lastTry,
      boolean onlyAsks)
      implements Command {
    public static final int LEVEL = 17;
  }

  /** Announces a run of a server. It changes no in-sync set. */
  record RegisterServer(String name, Address address, String machine, String zone, long bootId)
      implements Command {}

  /**
   * Sets a group's leader and in-sync set and raises its epoch by one, if the epoch is still {@code
   * epoch}. The leader must be in the set. A replica that enters must be the latest run of a member
   * or holder. The new set keeps a replica of the last, unless {@code recovery} is set.
   *
   * @param recovery the proposer has heard from every holder that is not gone, and the new set has
   *     the best of their logs. It is accepted only if every replica of the last set that is not in
   *     the new one is fenced: its server has registered a later run, or is gone
   */
  record ChangeGroup(int group, long epoch, int leader, List<Replica> inSync, boolean recovery)
      implements Command {}

  /**
   * Starts a group again from one server's log, as a {@link ChangeGroup} that recovers to a set of
   * that replica alone. When every holder is gone, any server may be the one. A lost holder that
   * has returned always may.
   *
   * @param owners the servers that the log's listings name. A log that is behind names some that
   *     the group has dropped, and they become owners again in the same version
   * @param end where the log ends. A {@code map.log} before format 8 has none
   */
  record Recover(
      int group,
      long epoch,
      Replica replica,
      List<Integer> owners,
      @Since(8) @Nullable LogPosition end)
      implements Command {}

  /**
   * Makes another replica a group's only one, on the word of the present only one. That has stopped
   * answering for this epoch, and has found all that it knows to be committed in the other's log.
   *
   * @param owners as in {@link Recover}
   */
  record Resign(int group, long epoch, Replica successor, List<Integer> owners)
      implements Command {}

  /** The leading coordinator's word of how far groups have committed. It makes no version. */
  record NoteCommits(List<LogPosition> commits) implements Command {}

  /** Lets groups restart from these logs, if they are still the ones that were refused. */
  record AcceptRollback(List<LogPosition> ends) implements Command {}

  /** Adds to the {@link NotedFiles} one that is about to be written. It makes no version. */
  @Since(NotedFiles.LEVEL)
  record NoteFile(String label, long millis) implements Command {}

  /** Changes nothing, and is rejected unless a file of that time or a later one was noted. */
  @Since(NotedFiles.LEVEL)
  record RequireFile(String label, long millis) implements Command {}

  /** Raises a group's generation, if its epoch is still {@code epoch}. It can wait a second. */
  record PublishGeneration(int group, long epoch, long generation) implements Command {}

  /**
   * Drops an owner that is no longer a member, if the group's epoch and generation are still these.
   *
   * @param mapVersion a version in which the proposer saw that the server was not a member, and
   *     since which its share has been found empty, tombstones included
   */
  record DropOwner(int group, long epoch, long generation, int server, long mapVersion)
      implements Command {}

  /**
   * Creates an index if there is none at all. Logs of format 3 hold it, and must replay as they
   * ran.
   *
   * @param requestId random, so that a repeat is told from another client's request
   */
  record CreateIndex(String name, String definition, long createdMillis, long requestId)
      implements Order {}

  /**
   * Creates, redefines and deletes indexes in one version, if there are still exactly the expected
   * ones. So whoever sends it can keep names and aliases apart, and an alias can pass from one
   * definition to another in one step.
   *
   * @param requestId random, so that a repeat is told from another client's request
   * @param expected the mapping version of every index, by its id
   * @param redefined new definitions, by id. Each raises the mapping version, even if it is the
   *     same
   * @param seal it is rejected unless this still stands, and lifts it
   */
  record ChangeIndexes(
      long requestId,
      Map<Long, Integer> expected,
      @Nullable NewIndex created,
      Map<Long, String> redefined,
      List<Long> deleted,
      @Since(Seal.LEVEL) @Nullable Seal seal)
      implements Order {
    public ChangeIndexes(
        long requestId,
        Map<Long, Integer> expected,
        @Nullable NewIndex created,
        Map<Long, String> redefined,
        List<Long> deleted) {
      this(requestId, expected, created, redefined, deleted, null);
    }

    public ChangeIndexes under(Seal standing) {
      return new ChangeIndexes(requestId, expected, created, redefined, deleted, standing);
    }

    public record NewIndex(String name, String definition, long createdMillis) {}
  }

  /** Replaces the definition, if the mapping version is still {@code mappingVersion}. */
  record UpdateIndex(long indexId, int mappingVersion, String definition) implements Command {}

  /** Deletes the index of that id. */
  record DeleteIndex(long indexId) implements Command {}

  /** Starts to hand over the groups of the server with that id. It is gone once it has none. */
  record Drain(int server) implements Order {}

  /** Gives up on the disk of the server with that id: no group waits for it any more. */
  record DeclareLost(int server) implements Order {}

  /** The same for a server that has a fork of the map, and is given as that fork lists it. */
  @Since(CatalogHistory.LEVEL)
  record DeclareForkLost(ServerInfo server) implements Order {}

  /**
   * Ends each of a leader's batches, and says how the {@link CatalogHistory} is to count it.
   *
   * @param token drawn at random for one spell as the leader
   * @param missesCoordinator whether some coordinator does not follow this leader just now
   */
  @Since(CatalogHistory.LEVEL)
  record Sign(long token, boolean missesCoordinator) implements Command {}

  /** The time at which its batch was logged, as the {@link ChangeDate} of any change in it. */
  @Since(ChangeDate.LEVEL)
  record DateChange(long millis) implements Command {}

  /**
   * The leader's note that it goes on without a coordinator, or a server that it has not heard
   * from. Either may be part of another cluster. The {@link CatalogHistory} counts it, so that this
   * side never passes for that one's past.
   */
  @Since(CatalogHistory.LEVEL)
  record NoteAbsence() implements Command {}

  /** Sets an entry of the registry, if it is still {@code expected}. A null stands for no entry. */
  record SetEntry(String key, @Nullable String expected, @Nullable String value) implements Order {}

  /** Ends the filling of that run of a server. */
  record Filled(Replica replica) implements Command {}

  /** Ends the return of a server, unless it has come back into another group since that version. */
  @Since(ServerInfo.RETURNS_LEVEL)
  record TakeOver(int server, long returnedAt) implements Command {}

  /** Adds words to the pinned ones, and removes others. */
  record ChangePins(List<String> pin, List<String> unpin) implements Order {}

  /**
   * As {@link ChangePins}, but the {@link Lineage} does not note it. Logs up to format 6 hold it,
   * and must replay to the same map as a checkpoint of theirs.
   */
  record PinWords(List<String> pin, List<String> unpin) implements Order {}

  /** The leading coordinator's finding that a run of a server does or does not answer. */
  record MarkServer(Replica replica, boolean answers) implements Command {}

  /** The leading coordinator's choice of a group's members, if they are still {@code expected}. */
  record SetMembers(int group, List<Integer> expected, List<Integer> members) implements Command {}

  /** The leading coordinator's finding that there should be at least so many groups. */
  record WantGroups(int count) implements Command {}

  /**
   * Splits the group whose turn it is, if its epoch is still {@code epoch}. Both halves begin the
   * next epoch, and are otherwise as it was.
   */
  record Split(int group, long epoch) implements Command {}

  /** The leading coordinator's first layout, by group id. The first member of each leads it. */
  record LayOut(List<List<Integer>> members) implements Command {}

  /** Gives a new cluster its {@linkplain Lineage founding}. It is committed before the layout. */
  record Found(long founding) implements Command {}

  /** The first command on a map that {@linkplain ClusterMap#needsUpgrade needs} it. */
  record Upgrade() implements Command {}

  /** The first command on a map that {@linkplain ClusterMap#hasUndatedPins needs} it. */
  record DatePins() implements Command {}

  /**
   * Mends a map that may have gone back in time: adds what a server's map has and it lacks, and
   * skips far enough ahead that no version is used twice. It does nothing if the two conflict.
   */
  record Merge(ClusterMap map) implements Command {}

  /**
   * Takes that map if its version is higher, and skips ahead. Logs of formats 3 and 4 hold it, and
   * must replay as they ran.
   */
  record Adopt(ClusterMap map) implements Command {}
}
