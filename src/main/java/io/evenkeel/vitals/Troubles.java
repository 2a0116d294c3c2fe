package io.evenkeel.vitals;

import io.evenkeel.index.Unsearchable;
import io.evenkeel.tree.RollCall;
import io.evenkeel.wire.Codec;
import java.util.List;

/** What servers tell a roll call is wrong with them. Empty lists mean that all is well. */
public record Troubles(Unsearchable unsearchable, List<DiskReport> disks) {
  public static final Troubles NONE = new Troubles(Unsearchable.NONE, List.of());

  /** Lets this process read them in a roll call. */
  public static void expect() {
    Codec.accept(Troubles.class);
    Codec.accept(Stuck.class);
    Codec.accept(Joiner.class);
  }

  /** Those of all the servers that answered. */
  public static Troubles in(RollCall roll) {
    List<Troubles> all = roll.troubles(Troubles.class);
    return new Troubles(
        new Unsearchable(
            all.stream().flatMap(each -> each.unsearchable.copies().stream()).toList()),
        all.stream().flatMap(each -> each.disks.stream()).toList());
  }

  /** As a roll call carries them. */
  public List<Object> told() {
    return equals(NONE) ? List.of() : List.of(this);
  }
}
