package io.evenkeel.rest.snapshot;

import io.evenkeel.backup.RouterMap;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Outcome;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Registry;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives the jobs the map that the endpoints use. */
record CoordinatedMap(Coordination coordination) implements RouterMap {
  private record Registered<T>(Registry<T> registry) implements Entries<T> {
    @Override
    public SortedMap<String, T> known() {
      return registry.known();
    }

    @Override
    public SortedMap<String, T> latest() {
      return registry.latest();
    }

    @Override
    public boolean set(String key, @Nullable T expected, @Nullable T value, Permit permit) {
      return registry.set(key, expected, value, permit);
    }
  }

  @Override
  public ClusterMap map() {
    return coordination.map();
  }

  @Override
  public CompletableFuture<ClusterMap> latest() {
    return coordination.latest();
  }

  @Override
  public ClusterMap await(Predicate<ClusterMap> condition, Duration timeout) {
    return coordination.await(condition, timeout);
  }

  @Override
  public List<Address> coordinators() {
    return coordination.cluster().coordinators();
  }

  @Override
  public boolean isCoordinated() {
    return coordination.isCoordinated();
  }

  @Override
  public Optional<Outcome.Rejected> submit(Command command, Permit permit) {
    return coordination.submit(command, permit);
  }

  @Override
  public boolean spread() {
    return coordination.spread();
  }

  @Override
  public <T> Entries<T> entries(String prefix, Class<T> type) {
    return new Registered<>(new Registry<>(coordination, prefix, type));
  }
}
