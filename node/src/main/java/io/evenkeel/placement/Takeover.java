package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a {@linkplain ServerInfo#isReturning returning} server take its shares over from its
 * neighbours once the words are level. It does so at once while the promise waits for another
 * server, so only the last of several to return waits. See journal/readmission.md.
 */
final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** Its wait since the map of that version, in which it last joined a group. */
  private record Wait(long returnedAt, LevelCheck check, long sinceNanos) {}

  private final int self;
  private final Loop loop;
  private final MapSource maps;
  private final Function<Command, CompletableFuture<?>> submit;
  private final Supplier<LevelCheck> checks;
  private final boolean steers;
  private final ShapeCache<Boolean> awaitsAnother = new ShapeCache<>(this::awaitsAnother);
  private @Nullable Wait wait;
  private boolean submitting;

  /** Unless it {@code steers}, as under hash placement, nothing would level the words. */
  Takeover(
      int self,
      Loop loop,
      MapSource maps,
      Function<Command, CompletableFuture<?>> submit,
      Supplier<LevelCheck> checks,
      boolean steers) {
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.submit = submit;
    this.checks = checks;
    this.steers = steers;
  }

  void start() {
    maps.subscribe(loop, this::mapChanged);
  }

  private void mapChanged(ClusterMap map) {
    long returnedAt = self < map.servers().size() ? map.server(self).returnedAt() : 0;
    if (returnedAt == 0) {
      wait = null;
    } else if (wait == null || wait.returnedAt != returnedAt) {
      wait = new Wait(returnedAt, checks.get(), loop.nowNanos());
      tick(wait);
    }
  }

  private void tick(Wait own) {
    if (!own.equals(wait)) {
      return;
    }
    ClusterMap map = maps.current();
    if (!steers || map.indexes().isEmpty() || awaitsAnother.in(map)) {
      takeOver(own, "no promise of balance is due");
    } else if (!submitting) {
      own.check.poll(() -> takeOver(own, "the words are level"));
    }
    loop.schedule(PERIOD, () -> tick(own));
  }

  /** Whether another server is away, is being replaced, or is new and is still given groups. */
  private boolean awaitsAnother(ClusterMap map) {
    for (Group group : map.groups()) {
      for (int member : group.members()) {
        if (member != self
            && !map.serves(member, group)
            && (map.server(member).filling()
                || map.serving(group).size() < group.members().size())) {
          return true;
        }
      }
    }
    return false;
  }

  private void takeOver(Wait own, String reason) {
    if (submitting || !own.equals(wait)) {
      return;
    }
    submitting = true;
    LOG.info(
        "This server takes its shares over after {} ms, since {}",
        Duration.ofNanos(loop.nowNanos() - own.sinceNanos).toMillis(),
        reason);
    var _ =
        submit
            .apply(new Command.TakeOver(self, own.returnedAt))
            .whenCompleteAsync((_, _) -> submitting = false, loop);
  }
}
