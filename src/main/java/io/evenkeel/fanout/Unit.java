package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Ranges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A part of a frame's work that must be answered exactly once, by any one of its candidates. */
sealed interface Unit {
  /** The servers to name if it goes unanswered. */
  List<Integer> owners();

  /** Who answers it when all is well. */
  int firstChoice();

  /** Who might answer it, best first. */
  List<Integer> candidates(ClusterMap current);

  /** How many of the first candidates are tried, even if late, before any of the rest. */
  int regulars();

  /** Whether the map expects the candidate to be able to answer. */
  boolean expects(int candidate, ClusterMap current);

  /** One share. A server answers all that it is given in one pass, its own and covers alike. */
  record Single(Share share) implements Unit {
    @Override
    public List<Integer> owners() {
      return List.of(share.owner());
    }

    @Override
    public int firstChoice() {
      return share.owner();
    }

    @Override
    public List<Integer> candidates(ClusterMap current) {
      Group group = current.group(share.group());
      var servers = new ArrayList<>(group.inSyncServers());
      // This node's map may be behind a rejoin.
      group.members().stream().filter(member -> !servers.contains(member)).forEach(servers::add);
      return servers;
    }

    @Override
    public int regulars() {
      return Integer.MAX_VALUE;
    }

    @Override
    public boolean expects(int candidate, ClusterMap current) {
      return current.serves(candidate, current.group(share.group()));
    }
  }

  /** A run of owners, answered whole by one of the relays. It is equal only to itself. */
  final class Range implements Unit {
    private final List<Integer> owners;
    private final List<Integer> relays;

    Range(List<Integer> owners, List<Integer> relays) {
      this.owners = owners;
      this.relays = new ArrayList<>(relays);
    }

    /**
     * A relay that has done better than the first choice keeps the duty for as long as it copes.
     */
    void wasAnsweredBy(int relay) {
      int place = relays.indexOf(relay);
      if (place > 0 && place < regulars()) {
        Collections.rotate(relays.subList(0, Math.min(regulars(), relays.size())), -place);
      }
    }

    @Override
    public List<Integer> owners() {
      return owners;
    }

    @Override
    public int firstChoice() {
      return relays.getFirst();
    }

    @Override
    public List<Integer> candidates(ClusterMap current) {
      return relays;
    }

    /** A new relay must first connect to its whole range, which a slow cluster can ill afford. */
    @Override
    public int regulars() {
      return Ranges.RELAYS;
    }

    @Override
    public boolean expects(int candidate, ClusterMap current) {
      return current.server(candidate).live();
    }
  }
}
