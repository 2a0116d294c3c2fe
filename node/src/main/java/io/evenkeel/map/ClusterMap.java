package io.evenkeel.map;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.wire.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the map.
 *
 * @param servers by id, including those that are gone
 * @param groups by id; empty until the first servers have all registered. Splits add more
 * @param indexes in order of id. Two versions share the list unless an index has changed
 * @param pinnedWords the words that an operator wants tracked
 * @param lineage a {@code map.log} before format 5 has none
 * @param registry small texts that routers share, such as where snapshots go.
 * @param growth how far the groups are to split
 */
public record ClusterMap(
    long version,
    List<ServerInfo> servers,
    List<Group> groups,
    List<IndexInfo> indexes,
    List<String> pinnedWords,
    @Since(5) Lineage lineage,
    @Since(9) Map<String, String> registry,
    @Since(9) Growth growth) {

  /**
   * The layout in which servers store a map. It lacks only which of them are returning or drained.
   */
  public static final int KEPT_LEVEL = 17;

  /** The keys of search pipelines in the registry are this, a slash and a name. */
  public static final String PIPELINES = "/_search/pipeline";

  static final String LEVEL_ENTRY = "feature-level";

  private static final int RETURNED_HOLDERS_LEVEL = 16;

  /** The map of a cluster in which nothing has happened, and of a node that has heard nothing. */
  public static final ClusterMap EMPTY =
      new ClusterMap(0, List.of(), List.of(), List.of(), List.of());

  /** The map of a node whose disk has lost the one that it had. */
  public static final ClusterMap LOST =
      new ClusterMap(0, List.of(), List.of(), List.of(), List.of(), Lineage.LOST);

  public ClusterMap {
    servers = SharedList.copyOf(servers);
    groups = GroupList.copyOf(groups);
    indexes = List.copyOf(indexes);
    pinnedWords = List.copyOf(pinnedWords);
    lineage = Objects.requireNonNullElse(lineage, Lineage.NONE);
    registry = Objects.requireNonNullElse(registry, Map.of());
    growth = Objects.requireNonNullElse(growth, Growth.NONE);
  }

  /** A map with an empty registry, whose groups have never split. */
  public ClusterMap(
      long version,
      List<ServerInfo> servers,
      List<Group> groups,
      List<IndexInfo> indexes,
      List<String> pinnedWords,
      Lineage lineage) {
    this(version, servers, groups, indexes, pinnedWords, lineage, Map.of(), Growth.NONE);
  }

  /** A map with no past, for planning and for simulations. */
  public ClusterMap(
      long version,
      List<ServerInfo> servers,
      List<Group> groups,
      List<IndexInfo> indexes,
      List<String> pinnedWords) {
    this(version, servers, groups, indexes, pinnedWords, Lineage.NONE);
  }

  public ClusterMap withVersion(long newVersion) {
    return new ClusterMap(
        newVersion, servers, groups, indexes, pinnedWords, lineage, registry, growth);
  }

  public ClusterMap withServers(List<ServerInfo> others) {
    return new ClusterMap(version, others, groups, indexes, pinnedWords, lineage, registry, growth);
  }

  public ClusterMap withGroups(List<Group> others) {
    return new ClusterMap(
        version, servers, others, indexes, pinnedWords, lineage, registry, growth);
  }

  /** The cluster's {@link FeatureLevel}. */
  public int featureLevel() {
    String level = registry.get(LEVEL_ENTRY);
    return level == null ? FeatureLevel.FIRST : Integer.parseInt(level);
  }

  /** Whether a search would find the same search pipelines in both. */
  public boolean hasPipelinesOf(ClusterMap other) {
    return registry.equals(other.registry)
        || Stream.concat(registry.keySet().stream(), other.registry.keySet().stream())
            .filter(key -> key.startsWith(PIPELINES))
            .allMatch(key -> Objects.equals(registry.get(key), other.registry.get(key)));
  }

  /** The command that sets another {@link #featureLevel}. */
  public Command raising(int level) {
    return new Command.SetEntry(LEVEL_ENTRY, registry.get(LEVEL_ENTRY), Integer.toString(level));
  }

  /** The parts that every server stores whenever they change: all but the servers and groups. */
  public ClusterMap withoutLayout() {
    return new ClusterMap(0, List.of(), List.of(), indexes, pinnedWords, lineage, registry, growth);
  }

  /** Whether the groups exist yet. */
  public boolean laidOut() {
    return !groups.isEmpty();
  }

  public @Nullable IndexInfo index(long id) {
    for (IndexInfo index : indexes) {
      if (index.id() == id) {
        return index;
      }
    }
    return null;
  }

  /** Whether the index of that id is gone, which is not the same as too new for this version. */
  public boolean hasDeleted(long indexId) {
    return indexId <= version && index(indexId) == null;
  }

  /** Whether an earlier release made it, and it does not say yet where that release left off. */
  public boolean needsUpgrade() {
    return laidOut() && lineage.founding() == 0 && lineage.upgradedAt() == 0;
  }

  /** This map, with the note that an earlier release made every version up to this one. */
  public ClusterMap upgraded() {
    return new ClusterMap(
        version,
        servers,
        groups,
        indexes,
        pinnedWords,
        lineage.upgradedAt(version),
        registry,
        growth);
  }

  /** Whether an earlier release made it, and left the pinned words without a date. */
  public boolean hasUndatedPins() {
    return laidOut() && lineage.pinnedAt() == 0;
  }

  /** This map, with such words dated by its own version. */
  ClusterMap withDatedPins() {
    return hasUndatedPins()
        ? new ClusterMap(
            version,
            servers,
            groups,
            indexes,
            pinnedWords,
            lineage.pinnedAt(version),
            registry,
            growth)
        : this;
  }

  public ServerInfo server(int id) {
    return servers.get(id);
  }

  public Group group(int id) {
    return groups.get(id);
  }

  /** The newest server of that name. Older ones are gone. */
  public @Nullable ServerInfo serverNamed(String name) {
    for (ServerInfo server : servers.reversed()) {
      if (server.name().equals(name)) {
        return server;
      }
    }
    return null;
  }

  /** The group of the listings whose id has this hash. */
  public Group groupOf(long idHash) {
    return groups.get(ranges().groupOf(idHash));
  }

  public Ranges ranges() {
    return new Ranges(growth.founded() == 0 ? groups.size() : growth.founded(), groups.size());
  }

  /** Whether there are fewer groups than are wanted. */
  public boolean isSplitting() {
    return growth.wanted() > groups.size();
  }

  /** How many groups split before this one does, or {@link Integer#MAX_VALUE} if it is not to. */
  public int splitsBefore(int group) {
    Ranges ranges = ranges();
    int child = ranges.childOf(group, ranges.depth(group));
    return child < growth.wanted() ? child - groups.size() : Integer.MAX_VALUE;
  }

  /** The groups that {@linkplain Group#involves involve} the server. This reads every group. */
  public List<Group> groupsOf(int server) {
    var found = new ArrayList<Group>();
    for (Group group : groups) {
      if (group.involves(server)) {
        found.add(group);
      }
    }
    return found;
  }

  /**
   * The groups that differ from an earlier version's, at a cost in step with their number. Those of
   * which only the generation differs may be left out.
   */
  public List<Group> groupsChangedSince(ClusterMap earlier) {
    return GroupList.copyOf(groups).reshapedSince(GroupList.copyOf(earlier.groups));
  }

  /** The servers that differ from an earlier version's, at a cost in step with their number. */
  public List<ServerInfo> serversChangedSince(ClusterMap earlier) {
    return SharedList.copyOf(servers).changedFrom(SharedList.copyOf(earlier.servers));
  }

  /** Whether the server is in sync in the group, in its latest run, and believed to be running. */
  public boolean serves(int server, Group group) {
    ServerInfo info = server(server);
    return info.live() && group.inSync().contains(info.replica());
  }

  /**
   * Whether searches of the group should pass the server over, because it is returning and another
   * can answer. One that is filling too does not count, or after a whole restart the first to be
   * ready would answer for all.
   */
  public boolean isCovered(int server, Group group) {
    return server(server).isReturning()
        && serving(group).stream().anyMatch(other -> other != server && !server(other).filling());
  }

  /** The servers that {@linkplain #serves serve} the group, be they members or leaving. */
  public List<Integer> serving(Group group) {
    return group.inSyncServers().stream().filter(id -> serves(id, group)).toList();
  }

  /** The group's holders that are not gone. */
  public List<Integer> holdersLeft(Group group) {
    return group.holders().stream().filter(this::isPresent).toList();
  }

  /**
   * The servers that have registered under the names of the group's lost holders, and so may have
   * their disks. The group can restart from their logs, but does not wait for them.
   */
  public List<Integer> returnedHolders(Group group) {
    return group.holders().stream()
        .filter(holder -> !isPresent(holder) && featureLevel() >= RETURNED_HOLDERS_LEVEL)
        .map(holder -> requireNonNull(serverNamed(server(holder).name())).id())
        .filter(this::isPresent)
        .toList();
  }

  /**
   * Whose logs a group must compare when none of its in-sync runs is left: its holders and any
   * later set. With no holder left that is every server, since any may have a copy that it handed
   * over.
   */
  public List<Integer> awaitedBy(Group group) {
    Stream<Integer> awaited =
        holdersLeft(group).isEmpty()
            ? servers.stream().map(ServerInfo::id)
            : Stream.concat(group.holders().stream(), group.inSyncServers().stream());
    return awaited.distinct().filter(this::isPresent).toList();
  }

  /**
   * Whether each group has a holder among those servers, and at most one that is not. A write needs
   * two copies, so they know of every index with a listing, though a machine or a zone is down.
   */
  public boolean isSpannedBy(Predicate<Integer> heard) {
    return groups.stream()
        .map(this::holdersLeft)
        .allMatch(all -> all.stream().filter(heard.negate()).count() <= (all.size() > 1 ? 1 : 0));
  }

  private boolean isPresent(int server) {
    return server(server).state() != ServerInfo.State.GONE;
  }

  /** The members that are running, but do not serve the group yet. */
  public List<Integer> catchingUp(Group group) {
    return group.members().stream().filter(id -> server(id).live() && !serves(id, group)).toList();
  }

  public boolean allMembersServe(Group group) {
    return group.members().stream().allMatch(id -> serves(id, group));
  }

  /**
   * How many machines the servers are on. Members never share one, but a member may share one with
   * the server that it replaces, so an in-sync set can have fewer machines than replicas.
   */
  public int machinesOf(List<Integer> ids) {
    return (int) ids.stream().map(id -> server(id).machine()).distinct().count();
  }
}
