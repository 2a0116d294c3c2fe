package io.evenkeel.backup;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The map of the router that runs the jobs, and its way to change it. */
public interface RouterMap {
  /** The registry's entries of one kind, by key. */
  interface Entries<T> {
    /** As this router knows them. */
    SortedMap<String, T> known();

    /** With every change that was acknowledged before the call. */
    SortedMap<String, T> latest();

    /** Returns false if the entry is not as expected. A null stands for no entry. */
    boolean set(String key, @Nullable T expected, @Nullable T value, Permit permit);
  }

  /** It may trail the coordinators'. */
  ClusterMap map();

  /** One with every change that was acknowledged before the call, or else a 503. */
  CompletableFuture<ClusterMap> latest();

  /** The map once it meets the condition, or when the time is up. */
  ClusterMap await(Predicate<ClusterMap> condition, Duration timeout);

  List<Address> coordinators();

  /** Whether the coordinators have answered lately. */
  boolean isCoordinated();

  /** Throws unless the command is known to be applied or rejected. */
  Optional<Outcome.Rejected> submit(Command command, Permit permit);

  /** Waits until the running servers have this map, and says whether all confirmed. */
  boolean spread();

  <T> Entries<T> entries(String prefix, Class<T> type);
}
