package io.evenkeel.map;

import io.evenkeel.runtime.Address;

/**
 * A server as the coordinators know it.
 *
 * @param id its position in the map, never given to another server
 * @param bootId the run that registered last
 * @param filling it joined a cluster that was laid out, or has been down or out of sync, and moves
 *     have yet to level it with the others
 */
public record ServerInfo(
    int id,
    String name,
    Address address,
    String machine,
    String zone,
    long bootId,
    State state,
    boolean filling) {

  /** What the coordinators believe of a server. No promise rests on UP or DOWN being right. */
  public enum State {
    UP,
    /** It has not answered lately. Ask it only when nobody else is left. */
    DOWN,
    /** It is running, and is handing over its groups. */
    DRAINING,
    /** It was drained or declared lost. If it starts again it gets a new id. */
    GONE
  }

  /** Whether it is believed to be running and part of the cluster. */
  public boolean live() {
    return state == State.UP || state == State.DRAINING;
  }

  /** The run that registered last. */
  public Replica replica() {
    return new Replica(id, bootId);
  }

  public ServerInfo withState(State newState) {
    return new ServerInfo(id, name, address, machine, zone, bootId, newState, filling);
  }

  public ServerInfo withFilling(boolean nowFilling) {
    return new ServerInfo(id, name, address, machine, zone, bootId, state, nowFilling);
  }

  /** Whether it is up and filling. It then lowers every word's mean, and the others look full. */
  public boolean fillsNow() {
    return filling && state == State.UP;
  }
}
