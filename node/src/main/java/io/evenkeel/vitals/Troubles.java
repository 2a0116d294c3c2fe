package io.evenkeel.vitals;

import io.evenkeel.index.Unsearchable;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.tree.RollCall;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Since;
import java.util.List;
import java.util.Objects;

/**
 * What servers tell a roll call is wrong with them. Empty lists mean that all is well.
 *
 * @param shortOfMemory the names of those whose search index lacks memory
 */
public record Troubles(
    Unsearchable unsearchable, List<DiskReport> disks, @Since(17) List<String> shortOfMemory) {
  public static final Troubles NONE = new Troubles(Unsearchable.NONE, List.of(), List.of());

  public Troubles {
    shortOfMemory = Objects.requireNonNullElse(shortOfMemory, List.of());
  }

  /** Lets this process read them in a roll call. */
  public static void expect() {
    Codec.accept(Troubles.class);
    Codec.accept(Stuck.class);
    Codec.accept(Joiner.class);
    Codec.accept(Cold.class);
  }

  /** Those of all the servers that answered. */
  public static Troubles in(RollCall roll) {
    List<Troubles> all = roll.troubles(Troubles.class);
    return new Troubles(
        new Unsearchable(
            all.stream().flatMap(each -> each.unsearchable.copies().stream()).toList()),
        all.stream().flatMap(each -> each.disks.stream()).toList(),
        all.stream().flatMap(each -> each.shortOfMemory.stream()).sorted().toList());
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

  /** That health, but at best yellow while a server is short of memory. */
  public Health addMemoryTo(Health health) {
    return shortOfMemory.isEmpty()
        ? health
        : health.with(
            Health.Status.YELLOW,
            "The search index does not fit in memory on %s. It is closed there, or will be if writes go on, and only other servers can then answer. Add memory, or start the servers with -Devenkeel.mapIndex=true."
                .formatted(shortOfMemory));
  }

  /** As a roll call carries them. */
  public List<Object> told() {
    return equals(NONE) ? List.of() : List.of(this);
  }
}
