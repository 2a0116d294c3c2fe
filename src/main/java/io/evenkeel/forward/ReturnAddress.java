package io.evenkeel.forward;

import io.evenkeel.runtime.Address;
import org.jspecify.annotations.Nullable;

/**
 * The way back to a sender, packed into an address as {@code forwarder:port!sender:port}. Code that
 * replies to whoever asked then needs to know nothing of forwarding, and no node keeps a table.
 */
public record ReturnAddress(Address forwarder, Address sender) {
  private static final char SEPARATOR = '!';

  /** The address of a node by way of a forwarder, which is also where its replies come from. */
  public static Address of(Address forwarder, Address node) {
    return new ReturnAddress(forwarder, node).pack();
  }

  /** Null for an ordinary address. */
  static @Nullable ReturnAddress unpack(Address address) {
    String host = address.host();
    int separator = host.indexOf(SEPARATOR);
    int colon = separator < 0 ? -1 : host.lastIndexOf(':', separator);
    return colon < 0
        ? null
        : new ReturnAddress(
            new Address(host.substring(0, colon), Integer.parseInt(host, colon + 1, separator, 10)),
            new Address(host.substring(separator + 1), address.port()));
  }

  Address pack() {
    return new Address(forwarder.toString() + SEPARATOR + sender.host(), sender.port());
  }
}
