package io.evenkeel.forward;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Lateness;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.Receivers;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A network that also takes forwarded messages, replies to them, and forwards for others. */
public final class ForwardingNetwork implements Network {
  /** Up to this many servers, a connection to each costs less than a second hop. */
  public static final int DIRECT_SERVERS = Integer.getInteger("evenkeel.directServers", 256);

  private static final Logger LOG = LoggerFactory.getLogger(ForwardingNetwork.class);
  private static final Codec<Message> MESSAGES = Codec.of(Message.class);

  private final Network direct;
  private final Indirect indirect = new Indirect();
  private final Forwarder forwarder;
  private volatile @Nullable Routes routes;

  public ForwardingNetwork(Network direct) {
    this.direct = direct;
    forwarder = new Forwarder(direct);
    direct.listen(Parcel.class, Runnable::run, indirect::receive);
  }

  /**
   * From now on, sends {@linkplain Message#forwardable forwardable} messages through forwarders
   * whenever the map has more than that many servers.
   */
  public void useForwarders(
      Loop loop, Lateness lateness, Supplier<ClusterMap> map, int directServers) {
    routes = Routes.start(loop, direct, lateness, map, directServers);
  }

  @Override
  public Address self() {
    return direct.self();
  }

  @Override
  public void send(Address to, Message message) {
    ReturnAddress back = ReturnAddress.unpack(to);
    Routes known = routes;
    if (back != null) {
      sendThrough(back.forwarder(), back.sender(), message);
    } else if (known != null && message.forwardable()) {
      sendThrough(known.firstHopTo(to), to, message);
    } else {
      direct.send(to, message);
    }
  }

  private void sendThrough(Address hop, Address to, Message message) {
    direct.send(
        hop,
        hop.equals(to)
            ? message
            : new Parcel.Forward(to, MESSAGES.encode(message), message.bulky()));
  }

  @Override
  public <M extends Message> void listen(
      Class<M> family, Executor executor, Receiver<? super M> receiver) {
    direct.listen(family, executor, receiver);
    indirect.listen(family, executor, receiver);
  }

  @Override
  public void onUnreachable(Executor executor, Consumer<Address> listener) {
    direct.onUnreachable(executor, listener);
    indirect.onUnreachable(executor, listener);
  }

  /** The same listeners, for what arrives in parcels. */
  private final class Indirect extends Receivers {
    @Override
    public Address self() {
      return direct.self();
    }

    @Override
    public void send(Address to, Message message) {
      ForwardingNetwork.this.send(to, message);
    }

    void receive(Address from, Parcel parcel) {
      Routes known = routes;
      if (known != null && parcel instanceof Parcel.Forwarded passed) {
        known.heard(passed.from());
      }
      switch (parcel) {
        case Parcel.Forward forward -> forwarder.pass(from, forward);
        case Parcel.Forwarded forwarded -> open(from, forwarded);
        case Parcel.Unreachable(Address node) -> reportUnreachable(node);
      }
    }

    private void open(Address hop, Parcel.Forwarded parcel) {
      Message message;
      try {
        message = MESSAGES.decode(parcel.message());
      } catch (MalformedException e) {
        // Normal while this node is starting and does not yet listen for everything.
        LOG.debug("Dropped a message from {}: {}", parcel.from(), e.getMessage());
        return;
      }
      deliver(new ReturnAddress(hop, parcel.from()).pack(), message);
    }
  }
}
