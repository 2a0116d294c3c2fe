package io.evenkeel.placement.rule;

import com.carrotsearch.hppc.IntIntHashMap;

/**
 * Judges one batch of moves for a group's edits that wait for a stuck word. An edit cannot choose
 * its server, so its listing moves first, to a member that has room for what the edit adds.
 * Otherwise all would pass through their one full server, where the quickest groups take the room,
 * and the word would never reach the other groups' members.
 */
public final class EditJudge {
  private final Loads loads;
  private final int group;
  private final long generation;
  private final int[] candidates;

  /** By server, the group's edits that wait there. They will take its room first. */
  private final IntIntHashMap waiting = new IntIntHashMap();

  /** The generation is the one in which searches will see the batch. */
  public EditJudge(Loads loads, int group, long generation, int[] candidates) {
    this.loads = loads;
    this.group = group;
    this.generation = generation;
    this.candidates = candidates.clone();
  }

  /** Notes an edit that waits on that server. All must be noted before any is judged. */
  public void waitsOn(int server) {
    waiting.addTo(server, 1);
  }

  /** Returns where the listing should go before that edit, or its own server if it should stay. */
  public int serverFor(int server, long[] words, WordChange edit) {
    synchronized (loads) {
      int[] gained = edit.resolve(loads.means().words()).gained;
      ServerView own = loads.view(server);
      if (own == null || roomInStuckWords(own, gained) > 0) {
        return server;
      }
      WordChange listing = WordChange.adding(words);
      int best = server;
      int most = 0;
      for (int candidate : candidates) {
        ServerView view = loads.view(candidate);
        if (view == null || !view.known) {
          continue;
        }
        int spare =
            Math.ceilDiv(roomInStuckWords(view, gained), view.leaders) - waiting.get(candidate);
        if (spare > most
            && loads.mayFit(view, gained)
            && loads.mayFit(view, listing.resolve(loads.means().words()).gained)) {
          most = spare;
          best = candidate;
        }
      }
      if (best != server) {
        waitsOn(best);
        loads.chargeMove(group, generation, server, best, listing);
      }
      return best;
    }
  }

  private int roomInStuckWords(ServerView view, int[] slots) {
    int least = Integer.MAX_VALUE;
    for (int slot : slots) {
      if (loads.levels().aims[slot] != null) {
        least = Math.min(least, loads.room(view, slot));
      }
    }
    return least;
  }
}
