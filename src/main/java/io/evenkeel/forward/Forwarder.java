package io.evenkeel.forward;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Network;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** A server's duty to pass messages on, and to tell their senders when a connection fails. */
final class Forwarder {
  private final Network network;
  private final Map<Address, Set<Address>> sendersByReceiver = new HashMap<>();

  Forwarder(Network network) {
    this.network = network;
    network.onUnreachable(Runnable::run, this::unreachable);
  }

  void pass(Address from, Parcel.Forward parcel) {
    synchronized (this) {
      sendersByReceiver.computeIfAbsent(parcel.to(), _ -> new LinkedHashSet<>()).add(from);
    }
    network.send(parcel.to(), new Parcel.Forwarded(from, parcel.message(), parcel.bulky()));
  }

  private void unreachable(Address node) {
    Set<Address> senders;
    synchronized (this) {
      senders = sendersByReceiver.remove(node);
    }
    if (senders != null) {
      senders.forEach(sender -> network.send(sender, new Parcel.Unreachable(node)));
    }
  }
}
