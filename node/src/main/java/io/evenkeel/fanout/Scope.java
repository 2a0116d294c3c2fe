package io.evenkeel.fanout;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The owners whose shares a search is for.
 *
 * @param hold unless it is none, each share is asked of the same server every time, however slow
 *     that is
 */
public record Scope(
    int first, int last, @Nullable Set<Integer> only, Set<Integer> except, Hold hold) {
  public static final Scope ALL = new Scope(0, Integer.MAX_VALUE, null, Set.of(), Hold.NONE);

  /** Those servers, which are asked without relays. */
  public static Scope of(Set<Integer> servers) {
    return new Scope(0, Integer.MAX_VALUE, servers, Set.of(), Hold.NONE);
  }

  /** The same but for those servers. If there are any, the rest are asked without relays. */
  public Scope without(Set<Integer> servers) {
    return servers.isEmpty() ? this : new Scope(first, last, only, Set.copyOf(servers), hold);
  }

  /** The same on held views. The servers are asked without relays. */
  public Scope with(Hold other) {
    return new Scope(first, last, only, except, other);
  }

  /** A relay is told only a range of owners. */
  boolean isRange() {
    return only == null && except.isEmpty() && hold.isNone();
  }
}
