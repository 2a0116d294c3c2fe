package io.evenkeel.replication.member;

import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.Timing;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a returning server join its groups together, once the placer has levelled the words with it.
 * A group with fewer than two other copies waits for nothing. Nor does any if one has had no copy
 * at all, as when every server restarts and all are busy counting their words. From {@link
 * ServerInfo#RETURNS_LEVEL} none waits, since the map can say that a server is in sync but is not
 * to be searched yet. Confined to the loop.
 */
public final class Reentry {
  /** How long a group waits for the others' logs, since they may need whole copies. */
  private static final long FOR_LOGS = Timing.SECOND;

  /**
   * How long it waits for their indexes. While those open, this server would be slow to show edits,
   * and its neighbours' covers and commits would wait for it.
   */
  private static final long FOR_INDEXES = 20 * Timing.SECOND;

  /** A leader probes a joiner many times in this long. */
  private static final long HEARD_LATELY = 2 * Timing.SECOND;

  /** An unbroken time in which this server could search all that a group had committed. */
  private record Spell(long firstNanos, long lastNanos) {}

  private final Host host;
  private final Map<Integer, Spell> spells = new HashMap<>();
  private final Set<Integer> logged = new HashSet<>();
  private List<Integer> awaiting = List.of();
  private @Nullable CompletableFuture<Void> levelled;
  private boolean recovering;

  /** Empty unless some groups await this server, and it has caught up in each. */
  private volatile OptionalLong heardAllNanos = OptionalLong.empty();

  Reentry(Host host) {
    this.host = host;
  }

  /** Takes the groups that are open here, after each new map. */
  public void adopt(Collection<Integer> groups) {
    host.loop.requireInLoop();
    awaiting = groups.stream().filter(id -> host.map.group(id).awaits(host.self.server())).toList();
    spells.keySet().retainAll(awaiting);
    logged.retainAll(awaiting);
    List<Group> joining =
        groups.stream()
            .map(host.map::group)
            .filter(group -> group.members().contains(host.self.server()))
            .filter(group -> !group.inSync().contains(host.self))
            .toList();
    recovering &= !joining.isEmpty();
    recovering |= joining.stream().anyMatch(group -> host.map.serving(group).isEmpty());
    review();
  }

  /** Hears that this server has all that the group has committed. */
  public void caughtUp(Member member) {
    host.loop.requireInLoop();
    if (!awaiting.contains(member.id)) {
      return;
    }
    logged.add(member.id);
    if (member.awaitsItsIndexes()) {
      return;
    }
    review();
    long now = host.now();
    Spell spell = spells.get(member.id);
    boolean goesOn = spell != null && now - spell.lastNanos < HEARD_LATELY;
    spells.put(member.id, new Spell(spell != null && goesOn ? spell.firstNanos : now, now));
    review();
    if (levelled == null && followsAll() && mayWait(member.group())) {
      levelled = host.parts.placer().readmit(this::followsAll);
    }
  }

  /** Words that were level before this server fell behind again may be so no longer. */
  private void review() {
    heardAllNanos =
        spells.size() < awaiting.size()
            ? OptionalLong.empty()
            : spells.values().stream().mapToLong(Spell::lastNanos).min();
    if (levelled != null && levelled.isDone() && !followsAll()) {
      levelled = null;
    }
  }

  /** Any thread may ask. */
  private boolean followsAll() {
    OptionalLong heard = heardAllNanos;
    return heard.isPresent() && host.now() - heard.getAsLong() < HEARD_LATELY;
  }

  /** Whether the member is not to join yet, however far it has got. */
  public boolean holdsBack(Member member) {
    if (member.pledge() != null || !awaiting.contains(member.id) || !mayWait(member.group())) {
      return false;
    }
    Spell spell = spells.get(member.id);
    long patience = logged.containsAll(awaiting) ? FOR_INDEXES : FOR_LOGS;
    return levelled != null
        ? !levelled.isDone()
        : spell == null || host.now() - spell.firstNanos < patience;
  }

  private boolean mayWait(Group group) {
    return host.map.featureLevel() < ServerInfo.RETURNS_LEVEL
        && !recovering
        && host.map.serving(group).size() >= 2;
  }
}
