package io.evenkeel.fanout;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The owners whose shares a search is for. */
public record Scope(int first, int last, @Nullable Set<Integer> only) {
  public static final Scope ALL = new Scope(0, Integer.MAX_VALUE, null);

  /** Those servers, which are asked without relays. */
  public static Scope of(Set<Integer> servers) {
    return new Scope(0, Integer.MAX_VALUE, servers);
  }
}
