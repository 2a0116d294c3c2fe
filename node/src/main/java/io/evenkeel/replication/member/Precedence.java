package io.evenkeel.replication.member;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.GaveWay;
import io.evenkeel.replication.PeerMessage.GiveWay;
import io.evenkeel.replication.Timing;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.Overwrites.Logged;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Lets a cover show an edit before its owner does, on the word of that owner alone.
 *
 * <p>Only an owner answers while it {@linkplain Trailing lacks} a committed edit. One that has
 * <em>given way</em> on an edit treats it as a cover does, so no search can go back on it. An owner
 * that trails far also gives way on all that it logs in the next half second. A commit needs every
 * member's log, so until then its covers wait for nobody.
 *
 * <p>Nothing is handed on to a new set, since an owner treats an earlier epoch's edits as a cover
 * does.
 */
public final class Precedence {
  private static final long AHEAD = 500 * Timing.MILLI;
  private static final long LONG_AGO = Long.MAX_VALUE / 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The edits of earlier epochs, and an epoch's own up to a position or logged before a time. */
  private record Way(long epoch, long position, long untilNanos) {
    boolean has(Logged entry, long loggedByNanos) {
      return entry.point().epoch() == epoch
          ? entry.point().position() <= position || loggedByNanos - untilNanos < 0
          : entry.point().epoch() < epoch;
    }

    static Way join(Way older, Way newer) {
      return older.epoch != newer.epoch
          ? (older.epoch > newer.epoch ? older : newer)
          : new Way(
              newer.epoch,
              Math.max(older.position, newer.position),
              older.untilNanos - newer.untilNanos > 0 ? older.untilNanos : newer.untilNanos);
    }
  }

  private final Member member;
  private final Host host;
  private final GroupLog log;

  /** By server, this one included. Any thread may read. */
  private final Map<Integer, Way> ways = new ConcurrentHashMap<>();

  private final Set<Integer> asking = new HashSet<>();

  Precedence(Member member, GroupLog log) {
    this.member = member;
    this.log = log;
    host = member.host;
  }

  /** Whether this member has given way on an entry of its log. Any thread may ask. */
  boolean gaveWay(Logged entry) {
    Way way = ways.get(host.self.server());
    return way != null && way.has(entry, entry.nanos());
  }

  /** Whether that server has given way on a committed entry. Any thread may ask. */
  boolean gaveWay(int server, Logged entry) {
    Way way = ways.get(server);
    return way != null && way.has(entry, host.now());
  }

  /** Whether {@link #ask} would get any further than that server's last answer. Any thread. */
  boolean isWorthAsking(int server, long position) {
    Way way = ways.get(server);
    return server != host.self.server() && (way == null || way.position < position);
  }

  /**
   * Asks a share's owner to give way on the edits that this member's index shows, and then runs the
   * task. Nothing follows if it does not, or is being asked already.
   */
  void ask(SearchedShare share, Runnable then) {
    host.loop.requireInLoop();
    int owner = share.owner();
    Replica peer = member.group().replicaOn(owner);
    long searchable = share.searchableUntimed(member);
    long position = log.overwrites().awaited(0, searchable, share::isEditedIn);
    if (peer == null || position == 0 || !isWorthAsking(owner, position) || !asking.add(owner)) {
      return;
    }
    long epoch = member.group().epoch();
    long sentNanos = host.now();
    boolean keepsUp = log.overwrites().last(searchable, log.committed(), _ -> true) == 0;
    var request = new GiveWay(member.id, epoch, peer.bootId(), position, keepsUp);
    var _ =
        host.parts
            .calls()
            .call(host.map.server(owner).address(), request, TIMEOUT)
            .whenCompleteAsync(
                (reply, _) -> {
                  asking.remove(owner);
                  if (reply != null) {
                    var way = new Way(epoch, position, sentNanos + reply.aheadNanos());
                    ways.merge(owner, way, Way::join);
                    then.run();
                  }
                },
                host.loop);
  }

  /**
   * Answers a cover. If this index has not caught up after a grace, it refuses searches rather than
   * keep them waiting. It gives way ahead only to one that keeps up: when every index is behind, as
   * under a bulk of edits, the owner is the only member that can answer at once.
   */
  public GaveWay giveWay(GiveWay ask) {
    host.loop.requireInLoop();
    long now = host.now();
    long searchable = host.index.readyPosition(member.id);
    boolean trailsFar = ask.keepsUp() && trailsFar(searchable, ask.position(), now);
    long ahead = trailsFar ? AHEAD : 0;
    long until = trailsFar ? now + Timing.promise(ahead) : now - LONG_AGO;
    ways.merge(host.self.server(), new Way(ask.epoch(), ask.position(), until), Way::join);
    if (searchable < ask.position()) {
      Releases releases = member.releases();
      Duration grace = Duration.ofNanos(trailsFar ? 0 : Clearance.GRACE);
      host.loop.schedule(grace, () -> releases.owe(ask.position()));
    }
    return new GaveWay(ahead);
  }

  /** A debt alone proves nothing, since the last request may have made it a moment ago. */
  private boolean trailsFar(long searchable, long position, long now) {
    Predicate<Logged> isOld = entry -> now - entry.nanos() >= Clearance.GRACE;
    return searchable == IndexProgress.NOT_READY
        || (!member.releases().debt().isMet(searchable, now)
            && log.overwrites().last(searchable, position, isOld) != 0);
  }
}
