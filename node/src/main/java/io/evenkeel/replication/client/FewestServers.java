package io.evenkeel.replication.client;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Chooses a server for each of some reads, so that few servers are asked. A message costs both ends
 * several times what reading one more listing does. This is the greedy set cover: the server that
 * can take the most of the reads that are left takes them all.
 */
final class FewestServers {
  private static final class Offer {
    final int server;
    final IntArrayList reads = new IntArrayList();

    Offer(int server) {
      this.server = server;
    }
  }

  private FewestServers() {}

  /** Takes each read's servers. One that shares no message goes to its first. */
  static int[] choose(List<List<Integer>> choices) {
    int[] chosen = new int[choices.size()];
    var byServer = new IntObjectHashMap<Offer>(3 * chosen.length);
    List<Offer> shared = new ArrayList<>();
    for (int read = 0; read < chosen.length; read++) {
      chosen[read] = choices.get(read).getFirst();
      for (int server : choices.get(read)) {
        Offer offer = byServer.get(server);
        if (offer == null) {
          offer = new Offer(server);
          byServer.put(server, offer);
        }
        offer.reads.add(read);
        if (offer.reads.size() == 2) {
          shared.add(offer);
        }
      }
    }
    takeLargestFirst(shared, chosen);
    return chosen;
  }

  private static void takeLargestFirst(List<Offer> offers, int[] chosen) {
    boolean[] taken = new boolean[chosen.length];
    var queue = new PriorityQueue<Offer>((a, b) -> b.reads.size() - a.reads.size());
    queue.addAll(offers);
    for (Offer offer; (offer = queue.poll()) != null; ) {
      if (offer.reads.removeAll(read -> taken[read]) == 0) {
        for (int read : offer.reads.toArray()) {
          taken[read] = true;
          chosen[read] = offer.server;
        }
      } else if (offer.reads.size() > 1) {
        queue.add(offer);
      }
    }
  }
}
