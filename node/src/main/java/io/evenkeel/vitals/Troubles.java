package io.evenkeel.vitals;

import io.evenkeel.index.Unsearchable;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.tree.RollCall;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Since;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What servers tell a roll call is wrong with them. Empty lists mean that all is well.
 *
 * @param shortOfMemory the names of those whose search index lacks memory
 * @param fullMemory those of them where it has no room to grow
 */
public record Troubles(
    Unsearchable unsearchable,
    List<DiskReport> disks,
    @Since(17) List<String> shortOfMemory,
    @Since(IndexProgress.MEMORY_LEVEL) List<String> fullMemory) {
  public static final Troubles NONE =
      new Troubles(Unsearchable.NONE, List.of(), List.of(), List.of());

  public Troubles {
    shortOfMemory = Objects.requireNonNullElse(shortOfMemory, List.of());
    fullMemory = Objects.requireNonNullElse(fullMemory, List.of());
  }

  /** One server's. */
  public static Troubles of(
      String server, Unsearchable unsearchable, List<DiskReport> disks, Level memory) {
    return new Troubles(
        unsearchable,
        disks,
        memory == Level.AMPLE ? List.of() : List.of(server),
        memory.isFull() ? List.of(server) : List.of());
  }

  /** Lets this process read them in a roll call. */
  public static void expect() {
    Codec.accept(Troubles.class);
    Codec.accept(Stuck.class);
    Codec.accept(Joiner.class);
    Codec.accept(Cold.class);
    Codec.accept(OtherJava.class);
    Codec.accept(DroppedHistory.class);
  }

  /** Those of all the servers that answered. */
  public static Troubles in(RollCall roll) {
    List<Troubles> all = roll.troubles(Troubles.class);
    return new Troubles(
        new Unsearchable(
            all.stream().flatMap(each -> each.unsearchable.copies().stream()).toList(),
            all.stream().flatMap(each -> each.unsearchable.pagedOut().stream()).toList()),
        all.stream().flatMap(each -> each.disks.stream()).toList(),
        all.stream().flatMap(each -> each.shortOfMemory.stream()).sorted().toList(),
        all.stream().flatMap(each -> each.fullMemory.stream()).sorted().toList());
  }

  /** That health, but at best yellow while a member that is in sync can answer no search. */
  public Health addUnsearchableTo(Health health, ClusterMap map) {
    List<String> servers = unsearchable.servers(map);
    return servers.isEmpty()
        ? health
        : health.with(
            Health.Status.YELLOW,
            "The search index is not ready on %s, so only other servers can answer. Writes go on. If this lasts, the servers' logs say why."
                .formatted(servers));
  }

  /** That health, but yellow while a server is short of memory, and red if writes are refused. */
  public Health addMemoryTo(Health health, ClusterMap map) {
    if (shortOfMemory.isEmpty()) {
      return health;
    }
    Map<String, Level> levels = new HashMap<>();
    shortOfMemory.forEach(name -> levels.put(name, Level.LOW));
    fullMemory.forEach(name -> levels.put(name, Level.FULL));
    String remedy = " Add memory or servers, or delete listings.";
    return DiskReport.refusesGrowth(map, levels)
        ? health.with(
            Health.Status.RED,
            "The search index fills the memory on %s. New and changed listings are refused until there is room."
                    .formatted(fullMemory)
                + remedy)
        : health.with(
            Health.Status.YELLOW,
            "The search index is short of memory on %s. It is closed there, or has little room to grow."
                    .formatted(shortOfMemory)
                + remedy);
  }

  /** As a roll call carries them. */
  public List<Object> told() {
    return equals(NONE) ? List.of() : List.of(this);
  }
}
