package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.Since;
import java.util.Objects;

/**
 * A server as the coordinators know it.
 *
 * @param id its position in the map, never given to another server
 * @param bootId the run that registered last
 * @param filling it joined a cluster that was laid out, or has been down or out of sync, and moves
 *     have yet to level it with the others
 * @param returnedAt the version in which it last came back into a group, or 0 once it has taken its
 *     shares over
 * @param drained whether a drain has been ordered, which its state shows only while it runs
 */
public record ServerInfo(
    int id,
    String name,
    Address address,
    String machine,
    String zone,
    long bootId,
    State state,
    boolean filling,
    @Since(RETURNS_LEVEL) Long returnedAt,
    @Since(RETURNS_LEVEL) Boolean drained) {
  /** The feature level from which the map has {@link #returnedAt} and {@link #drained}. */
  public static final int RETURNS_LEVEL = 18;

  public ServerInfo {
    returnedAt = Objects.requireNonNullElse(returnedAt, 0L);
    drained = Boolean.TRUE.equals(drained);
  }

  /** One that is neither returning nor drained. */
  public ServerInfo(
      int id,
      String name,
      Address address,
      String machine,
      String zone,
      long bootId,
      State state,
      boolean filling) {
    this(id, name, address, machine, zone, bootId, state, filling, 0L, false);
  }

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
    return new ServerInfo(
        id, name, address, machine, zone, bootId, newState, filling, returnedAt, drained);
  }

  public ServerInfo withFilling(boolean nowFilling) {
    return new ServerInfo(
        id, name, address, machine, zone, bootId, state, nowFilling, returnedAt, drained);
  }

  public ServerInfo withReturnedAt(long version) {
    return new ServerInfo(
        id, name, address, machine, zone, bootId, state, filling, version, drained);
  }

  ServerInfo withDrained(boolean nowDrained) {
    return new ServerInfo(
        id, name, address, machine, zone, bootId, state, filling, returnedAt, nowDrained);
  }

  /**
   * Whether it is back in sync, and leaves its shares to its neighbours until the words are level.
   */
  public boolean isReturning() {
    return returnedAt != 0 && live();
  }

  /** Whether it is up and filling. It then lowers every word's mean, and the others look full. */
  public boolean fillsNow() {
    return filling && state == State.UP;
  }
}
