package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Levels the words with a server that has caught up after an absence, before it joins its groups.
 * It tells the leaders that it is back. They then hold writes to the promise and give it listings,
 * which its neighbours answer for as before. It ends when a count finds every word level. It serves
 * only a cluster whose feature level has no {@link Takeover}. See journal/readmission.md.
 */
final class Readmission {
  private static final Logger LOG = LoggerFactory.getLogger(Readmission.class);

  /** Its groups lack their third copy meanwhile, so it joins after this long whatever the words. */
  static final Duration LONGEST = Duration.ofSeconds(15);

  private static final Duration PERIOD = Duration.ofMillis(100);

  /** Another server that has returned with this one is no longer marked down by then. */
  private static final Duration MARKED_UP = Duration.ofSeconds(1);

  /** That run has the whole log of each of its groups, and counts its words. */
  @Since(Back.LEVEL)
  record Back(Replica run) implements Message {
    static final int LEVEL = 17;
  }

  /**
   * What it needs of its server.
   *
   * @param announce sends {@link Back} to all who watch this server
   * @param claiming whether writes are held to the promise, as far as this server can see
   * @param level counts the words on all servers
   * @param following whether this server keeps up with its groups, and has yet to join some
   */
  record Parts(
      int self,
      Runnable announce,
      BooleanSupplier claiming,
      Supplier<CompletableFuture<Boolean>> level,
      BooleanSupplier following) {}

  private final Loop loop;
  private final MapSource maps;
  private final Parts parts;
  private final CompletableFuture<Void> levelled = new CompletableFuture<>();
  private final long startNanos;
  private final LevelCheck check;

  private Readmission(Loop loop, MapSource maps, Parts parts) {
    this.loop = loop;
    this.maps = maps;
    this.parts = parts;
    startNanos = loop.nowNanos();
    check = new LevelCheck(loop, parts.claiming, parts.level);
  }

  /** Completes when the server may join. It never fails. */
  static CompletableFuture<Void> start(Loop loop, MapSource maps, Parts parts) {
    var readmission = new Readmission(loop, maps, parts);
    ClusterMap map = maps.current();
    if (!map.indexes().isEmpty()) {
      loop.execute(readmission::tick);
    } else {
      readmission.levelled.complete(null);
    }
    return readmission.levelled;
  }

  /** While another server is away no promise is due, and its own return will level the words. */
  private boolean isAnotherAway() {
    ClusterMap map = maps.current();
    return map.servers().stream()
        .filter(each -> each.state() == ServerInfo.State.DOWN && each.id() != parts.self)
        .anyMatch(each -> !map.groupsOf(each.id()).isEmpty());
  }

  private void tick() {
    long now = loop.nowNanos();
    if (now - startNanos >= LONGEST.toNanos()) {
      if (levelled.complete(null)) {
        LOG.warn("This server joins its groups before the words are level");
      }
      return;
    }
    if (!parts.following.getAsBoolean()
        || (now - startNanos >= MARKED_UP.toNanos() && isAnotherAway())) {
      levelled.complete(null);
      return;
    }
    parts.announce.run();
    if (!levelled.isDone()) {
      check.poll(this::join);
    }
    loop.schedule(PERIOD, this::tick);
  }

  private void join() {
    if (levelled.complete(null)) {
      LOG.info(
          "The words are level after {} ms, so this server joins its groups",
          Duration.ofNanos(loop.nowNanos() - startNanos).toMillis());
    }
  }
}
