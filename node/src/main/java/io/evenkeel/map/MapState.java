package io.evenkeel.map;

import io.evenkeel.wire.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that the coordinators replicate. It reads no clock and draws no random number,
 * so the same batches give the same maps everywhere.
 */
public final class MapState {
  /** More versions than a coordinator's disk could plausibly have missed. */
  private static final long ADOPTION_GAP = 1_000_000_000;

  /** Everything that the state machine remembers, which is a little more than the map. */
  public record Snapshot(
      ClusterMap map,
      List<Integer> draining,
      Map<Integer, Long> membersChangedAt,
      List<Long> recentRequests,
      Commits.@Since(8) Snapshot commits,
      @Since(NotedFiles.LEVEL) Map<String, Long> files) {
    public static final Snapshot EMPTY = of(ClusterMap.EMPTY);

    public Snapshot {
      commits = Objects.requireNonNullElse(commits, Commits.Snapshot.NONE);
      files = Objects.requireNonNullElse(files, Map.of());
    }

    /** The state in which nothing but the map is known. */
    public static Snapshot of(ClusterMap map) {
      return new Snapshot(map, List.of(), Map.of(), List.of(), Commits.Snapshot.NONE, Map.of());
    }
  }

  /**
   * What a batch did.
   *
   * @param delta null if the map is unchanged, or was replaced whole
   */
  public record Result(List<Outcome> outcomes, @Nullable MapDelta delta) {}

  private final int groupSize;
  private final SortedSet<Integer> draining;
  private final SortedMap<Integer, Long> membersChangedAt;
  private final List<Long> recentRequests;
  private final Commits commits;
  private final NotedFiles files;
  private ClusterMap map;

  public MapState(int groupSize) {
    this(groupSize, Snapshot.EMPTY);
  }

  public MapState(int groupSize, Snapshot snapshot) {
    this.groupSize = groupSize;
    map = snapshot.map();
    draining = new TreeSet<>(snapshot.draining());
    membersChangedAt = new TreeMap<>(snapshot.membersChangedAt());
    recentRequests = new ArrayList<>(snapshot.recentRequests());
    commits = new Commits(snapshot.commits());
    files = new NotedFiles(snapshot.files());
  }

  public ClusterMap map() {
    return map;
  }

  public Commits commits() {
    return commits;
  }

  public Snapshot snapshot() {
    return new Snapshot(
        map,
        List.copyOf(draining),
        new TreeMap<>(membersChangedAt),
        List.copyOf(recentRequests),
        commits.snapshot(),
        files.snapshot());
  }

  /**
   * Applies each command on its own: adoptions, then orders, then the rest in turn, and last splits
   * in order of group. Together they make one version.
   */
  public Result apply(List<Command> batch) {
    long versionBefore = map.version();
    for (Command command : batch) {
      if (command instanceof Command.Upgrade && map.needsUpgrade()) {
        map = map.upgraded().withVersion(map.version() + 1);
      } else if (command instanceof Command.Adopt(ClusterMap found)) {
        skipAheadWith(found.version() > map.version() ? found : map);
      } else if (command instanceof Command.Merge(ClusterMap found)
          && MapMerger.obstacle(map, found) == null) {
        skipAheadWith(MapMerger.merge(map, found));
      }
    }
    boolean adopted = map.version() != versionBefore;
    var draft = new Draft(map);
    var rejections = new @Nullable Rejection[batch.size()];
    IntStream.range(0, batch.size())
        .boxed()
        .sorted(Comparator.comparingInt(i -> rank(batch.get(i))))
        .forEachOrdered(i -> rejections[i] = attempt(draft, batch.get(i)));
    MapDelta delta = draft.finish();
    map = delta == null ? map : delta.applyTo(map);
    var outcomes = new ArrayList<Outcome>();
    for (Rejection rejection : rejections) {
      outcomes.add(
          rejection == null ? new Outcome.Applied(map.version()) : rejection.at(map.version()));
    }
    return new Result(outcomes, adopted ? null : delta);
  }

  private static int rank(Command command) {
    return command instanceof Command.Split split
        ? 1 + split.group()
        : command instanceof Command.AsOf ? -1 : 0;
  }

  private @Nullable Rejection attempt(Draft draft, Command command) {
    var servers = new ServerRules(draft, draining, groupSize);
    var groups = new GroupRules(draft, membersChangedAt);
    var index = new IndexRules(draft, recentRequests);
    try {
      switch (command) {
        case Command.RegisterServer register -> servers.register(register);
        case Command.MarkServer mark -> servers.mark(mark);
        case Command.Filled filled -> servers.filled(filled);
        case Command.TakeOver takeOver -> servers.takeOver(takeOver);
        case Command.Drain drain -> servers.drain(drain);
        case Command.DeclareLost lost -> servers.declareLost(lost);
        case Command.DeclareForkLost(ServerInfo server) -> servers.declareLost(server);
        case Command.LayOut layOut -> groups.layOut(layOut);
        case Command.WantGroups want -> groups.want(want);
        case Command.Split split -> groups.split(split, commits);
        case Command.ChangeGroup change -> groups.change(change);
        case Command.Recover recover -> groups.recover(recover, commits);
        case Command.Resign resign -> groups.resign(resign);
        case Command.NoteCommits note -> commits.note(note.commits(), draft);
        case Command.AcceptRollback(List<LogPosition> ends) -> {
          if (commits.refused().stream().anyMatch(ends::contains)) {
            files.clear();
          }
          commits.accept(ends, draft);
        }
        case Command.NoteFile file -> files.note(file);
        case Command.RequireFile file -> files.require(file);
        case Command.PublishGeneration publish -> groups.publish(publish);
        case Command.DropOwner drop -> groups.dropOwner(drop);
        case Command.SetMembers members -> groups.setMembers(members);
        case Command.CreateIndex create -> index.create(create);
        case Command.ChangeIndexes change -> index.change(change);
        case Command.UpdateIndex update -> index.update(update);
        case Command.DeleteIndex delete -> index.delete(delete);
        case Command.ChangePins change -> index.changePins(change);
        case Command.PinWords pin -> index.pin(pin.pin(), pin.unpin());
        case Command.SetEntry entry -> draft.setEntry(entry);
        case Command.NoteIntent _ -> {}
        case Command.NoteAbsence _ -> draft.noteAbsence();
        case Command.Sign sign -> draft.sign(sign);
        case Command.DateChange date -> draft.date(date);
        case Command.DatePins _ -> draft.datePins();
        case Command.Found(long founding) -> draft.found(founding);
        case Command.Merge(ClusterMap found) -> {
          String obstacle = MapMerger.obstacle(map, found);
          Rejection.unless(obstacle == null, Outcome.Reason.CONFLICT, "its map " + obstacle);
        }
        case Command.Adopt _, Command.Upgrade _ -> {}
        case Command.AsOf(long version, Command.Order order) -> {
          boolean current = version == map.version() && draft.delta() == null;
          Rejection.unless(current, Outcome.Reason.OUTDATED, "the map has changed");
          return attempt(draft, order);
        }
      }
      return null;
    } catch (Rejection rejection) {
      return rejection;
    }
  }

  private void skipAheadWith(ClusterMap newest) {
    map = newest.withVersion(newest.version() + ADOPTION_GAP);
    map.groups().forEach(group -> membersChangedAt.put(group.id(), map.version()));
    map.servers().stream()
        .filter(server -> server.state() == ServerInfo.State.DRAINING)
        .forEach(server -> draining.add(server.id()));
  }
}
