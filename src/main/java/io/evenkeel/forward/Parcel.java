package io.evenkeel.forward;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;

/** What forwarders send and are sent. */
sealed interface Parcel extends Message {
  /** Asks a forwarder to pass an encoded message on. */
  record Forward(Address to, byte[] message, boolean bulky) implements Parcel {}

  /** A message that a forwarder passes on. */
  record Forwarded(Address from, byte[] message, boolean bulky) implements Parcel {}

  /** The forwarder's connection to a node was refused, or broke. */
  record Unreachable(Address node) implements Parcel {}
}
