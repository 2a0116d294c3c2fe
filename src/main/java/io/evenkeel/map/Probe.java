package io.evenkeel.map;

import io.evenkeel.runtime.Request;

/**
 * The leading coordinator's question to a server: are you running, and which map do you have?
 *
 * @param forwardable true for a routine probe, whose failure only leads to direct ones
 */
public record Probe(boolean forwardable) implements Request<Probe.Reply> {
  /** The run that answered, and its version of the map. */
  public record Reply(long bootId, long mapVersion) {}

  /** Asks for a server's whole map, when that is newer than the coordinators' own. */
  public record Fetch() implements Request<ClusterMap> {
    @Override
    public boolean bulky() {
      return true;
    }
  }
}
