package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.AskRange;
import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A part of a frame's work. It is made of units, each of which any one candidate can answer. */
sealed interface Source {
  /** The servers to name if any unit goes unanswered. */
  List<Integer> owners();

  List<Integer> units();

  /** Who answers every unit when all is well. */
  int firstChoice();

  /** Who might answer the unit, best first. */
  List<Integer> candidates(int unit, ClusterMap current);

  /** Whether the candidate at that place is only for when the others have failed. */
  boolean isReserve(int place);

  /** How far behind its server must fall to be a {@linkplain Laggards laggard}. */
  int lagMillis();

  /** Whether the map expects the candidate to be able to answer. */
  boolean expects(int candidate, int unit, ClusterMap current);

  Request<Reply> request(Frame frame, List<Integer> units);

  /** One owner's shares. The units are its groups. */
  record Owner(int owner, List<Integer> units) implements Source {
    @Override
    public List<Integer> owners() {
      return List.of(owner);
    }

    @Override
    public int firstChoice() {
      return owner;
    }

    @Override
    public List<Integer> candidates(int unit, ClusterMap current) {
      Group group = current.group(unit);
      var servers = new ArrayList<>(group.inSyncServers());
      // The choice of cover is spread over the group, and steady so that its standby stays warm.
      Collections.rotate(servers, unit + owner);
      if (servers.remove(Integer.valueOf(owner))) {
        servers.addFirst(owner);
      }
      // This node's map may be behind a rejoin.
      group.members().stream().filter(member -> !servers.contains(member)).forEach(servers::add);
      return servers;
    }

    @Override
    public boolean isReserve(int place) {
      return false;
    }

    @Override
    public int lagMillis() {
      return 60;
    }

    @Override
    public boolean expects(int candidate, int unit, ClusterMap current) {
      return current.serves(candidate, current.group(unit));
    }

    @Override
    public Request<Reply> request(Frame frame, List<Integer> groups) {
      return new AskShares(frame, owner, groups);
    }
  }

  /** A run of owners, answered whole by one of the relays. */
  record Range(List<Integer> owners, List<Integer> relays) implements Source {
    static final List<Integer> WHOLE = List.of(0);

    @Override
    public List<Integer> units() {
      return WHOLE;
    }

    @Override
    public int firstChoice() {
      return relays.getFirst();
    }

    @Override
    public List<Integer> candidates(int unit, ClusterMap current) {
      return relays;
    }

    /** A new relay must first connect to its whole range, which a slow cluster can ill afford. */
    @Override
    public boolean isReserve(int place) {
      return place >= Ranges.RELAYS;
    }

    /** Long enough for the relay to have dealt with a silent owner. */
    @Override
    public int lagMillis() {
      return 200;
    }

    @Override
    public boolean expects(int candidate, int unit, ClusterMap current) {
      return current.server(candidate).live();
    }

    @Override
    public Request<Reply> request(Frame frame, List<Integer> units) {
      return new AskRange(frame, owners.getFirst(), owners.getLast());
    }
  }
}
