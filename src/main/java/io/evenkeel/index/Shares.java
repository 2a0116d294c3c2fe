package io.evenkeel.index;

import java.util.List;

/** What a server is asked to search. */
public sealed interface Shares {
  /** All that the server serves. */
  Shares OWN = new Own(List.of());

  /** The server's own shares, but for those of some groups. */
  record Own(List<Integer> exceptGroups) implements Shares {}

  /** Any shares of the groups that the server holds, its own among them. */
  record Cover(List<Share> shares) implements Shares {}
}
