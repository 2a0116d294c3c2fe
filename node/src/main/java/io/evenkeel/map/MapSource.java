package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's view of the map. Every version is a committed one, and may be out of date. */
public interface MapSource {
  /** How long a version stays available after this node has seen a newer one, at most. */
  Duration KEPT = Duration.ofSeconds(5);

  /** The newest version here: {@link ClusterMap#EMPTY} at first, and never an older one later. */
  ClusterMap current();

  /** That version, or null if this node does not have it yet, skipped it or no longer keeps it. */
  @Nullable ClusterMap at(long version);

  /** The version that was current here at that time, or null if it is no longer kept. */
  default @Nullable ClusterMap asOf(long nanos) {
    return null;
  }

  /** Completes with a map of that version or a later one. It never times out by itself. */
  CompletableFuture<ClusterMap> atLeast(long version);

  /** Gives the listener the current map, and then newer ones in order. Some may be skipped. */
  void subscribe(Executor executor, Consumer<ClusterMap> listener);

  /** Notes that another node has that version, to be fetched from it if it is newer. Cheap. */
  void heard(Address from, long version);

  /** The highest version that this node has, or has been told of. */
  default long newestHeard() {
    return current().version();
  }
}
