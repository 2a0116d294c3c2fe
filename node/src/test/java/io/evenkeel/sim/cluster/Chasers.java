package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads that try to go back in time. While a write is under way, one member after another is asked
 * for its listing, so that some reply shows it about as early as any can. Right behind that reply,
 * and behind the acknowledgement, every member is asked again, and so are routers.
 */
final class Chasers {
  private static final Duration LEAST_GAP = Duration.ofNanos(1_000);
  private static final Duration PROBE_GAP = Duration.ofMillis(6);
  private static final Duration LONGEST_PROBING = Duration.ofSeconds(6);
  private static final Pattern NUMBER = Pattern.compile("\"number\": ?(\\d+)");

  private final SimCluster cluster;
  private final Tally tally;
  private final ApiIndex index;
  private final ApiReaders readers;
  private final PinnedReaders pinned;
  private final ShareSearches shares;
  private final MemberGets gets;

  /**
   * How often a probe is a get, or goes through a router. Either hides what the others could show.
   */
  private final double getChance;

  private final double routerChance;

  private boolean stopped;

  Chasers(
      SimCluster cluster,
      Tally tally,
      ApiIndex index,
      long indexId,
      ApiReaders readers,
      PinnedReaders pinned) {
    this.cluster = cluster;
    this.tally = tally;
    this.index = index;
    this.readers = readers;
    this.pinned = pinned;
    shares = new ShareSearches(cluster, tally, index, indexId);
    gets = new MemberGets(cluster, indexId);
    getChance = cluster.any(List.of(0.0, 0.2, 0.6));
    routerChance = cluster.any(List.of(0.0, 0.1, 0.5));
  }

  /** Chases each of the id's writes, from when it is first shown or acknowledged. */
  void watch(RaceHistory id) {
    id.onNews = () -> chase(id, Duration.ZERO);
  }

  /** Looks for a new listing just when its time to reach every search is up. */
  void watchNew(RaceHistory id) {
    id.onNews = () -> chase(id, Duration.ofNanos(Searches.VISIBILITY_NANOS));
  }

  /** Asks for the write that has just been sent, ever less often, until it is known. */
  void probe(RaceHistory id) {
    probe(id, id.lastSent());
  }

  /** From now on, sends nothing to routers. */
  void stop() {
    stopped = true;
  }

  private void probe(RaceHistory id, Attempt write) {
    Duration age = Duration.ofNanos(cluster.world.nowNanos() - write.sentNanos);
    if (write.isApplied() || write.refusal != 0 || age.compareTo(LONGEST_PROBING) > 0) {
      return;
    }
    ClusterMap asOf = shares.anyRecentMap();
    ServerInfo member = cluster.any(members(id, asOf));
    if (chance(routerChance)) {
      askARouter(id);
    } else if (chance(getChance)) {
      get(id, member);
    } else {
      shares.searchAt(id, member, asOf);
    }
    cluster.world.after(cluster.upTo(PROBE_GAP.plus(age.dividedBy(3))), () -> probe(id, write));
  }

  private void chase(RaceHistory id, Duration delay) {
    cluster.world.after(
        delay.plus(LEAST_GAP),
        () -> {
          ClusterMap asOf = shares.anyRecentMap();
          for (ServerInfo member : members(id, asOf)) {
            shares.searchAt(id, member, asOf);
            get(id, member);
          }
          askARouter(id);
        });
    Duration later = cluster.upTo(Duration.ofMillis(cluster.any(List.of(1, 20, 300))));
    cluster.world.after(delay.plus(LEAST_GAP).plus(later), () -> shares.search(id, true));
  }

  private void get(RaceHistory id, ServerInfo member) {
    gets.get(
        id.id,
        member,
        (listing, look) -> {
          if (listing == null) {
            id.absent(look);
          } else {
            var number = NUMBER.matcher(new String(listing.source(), UTF_8)).results().findFirst();
            id.counted(Integer.parseInt(number.orElseThrow().group(1)), look);
          }
          tally.count(MemberGets.ANSWERED);
        });
  }

  private void askARouter(RaceHistory id) {
    if (stopped) {
      return;
    }
    switch (cluster.random().nextInt(9)) {
      case 0 -> readers.get(index, id);
      case 1, 2 -> readers.count(index, id, id.lastSent());
      case 3 -> pinned.scroll();
      case 4 -> pinned.searchPointInTime();
      case 5 -> readers.export(index);
      default -> readers.searchContested(index);
    }
  }

  private static List<ServerInfo> members(RaceHistory id, ClusterMap asOf) {
    return asOf.groupOf(Hashes.of(id.id)).members().stream().map(asOf::server).toList();
  }

  private boolean chance(double chance) {
    return cluster.random().nextDouble() < chance;
  }
}
