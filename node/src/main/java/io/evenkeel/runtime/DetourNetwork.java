package io.evenkeel.runtime;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.MalformedException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A network in which a message can get round a cut link, by way of a third node. That node stores
 * and resends nothing, so it can only lose or delay the message, as any network may. Thread-safe.
 */
public final class DetourNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(DetourNetwork.class);
  private static final char SEPARATOR = '!';

  sealed interface Parcel extends Message {}

  /** Asks a node to pass an encoded message on. */
  record PassOn(Address to, byte[] message, boolean bulky) implements Parcel {}

  record PassedOn(Address from, byte[] message, boolean bulky) implements Parcel {}

  /** Can keep messages back from a node whose connection has broken. Any thread may call it. */
  public interface Gate {
    /** Hears of a break before anyone who might send again because of it. */
    default void broke(Address node) {}

    /**
     * Says whether it has taken the message, to send it later or never.
     *
     * @param way the node's own address, or one {@linkplain #through through} another
     */
    boolean holds(Address way, Address node, Message message);
  }

  private final Network direct;
  private final Indirect indirect = new Indirect();
  private volatile Gate gate = (_, _, _) -> false;

  public DetourNetwork(Network direct) {
    this.direct = direct;
    direct.listen(Parcel.class, Runnable::run, indirect::receive);
    direct.onUnreachable(Runnable::run, node -> gate.broke(node));
  }

  public void setGate(Gate gate) {
    this.gate = gate;
  }

  /**
   * The address of a node by way of another, which is also where its replies come from. So code
   * that replies to whoever asked needs to know nothing of detours, and no node keeps a table.
   */
  public static Address through(Address between, Address node) {
    return new Address(between.toString() + SEPARATOR + node.host(), node.port());
  }

  @Override
  public Address self() {
    return direct.self();
  }

  @Override
  public FeatureLevel level() {
    return direct.level();
  }

  @Override
  public void send(Address to, Message message) {
    sendWithin(Duration.ZERO, to, message);
  }

  @Override
  public void sendWithin(Duration most, Address to, Message message) {
    String host = to.host();
    int separator = host.indexOf(SEPARATOR);
    int colon = separator < 0 ? -1 : host.lastIndexOf(':', separator);
    if (colon < 0) {
      if (!gate.holds(to, to, message)) {
        direct.sendWithin(most, to, message);
      }
      return;
    }
    var between =
        new Address(host.substring(0, colon), Integer.parseInt(host, colon + 1, separator, 10));
    var node = new Address(host.substring(separator + 1), to.port());
    if (!gate.holds(to, node, message)) {
      direct.send(between, new PassOn(node, level().encode(message), message.bulky()));
    }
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
  }

  /** The same listeners, for what arrives in parcels. */
  private final class Indirect extends Receivers {
    @Override
    public Address self() {
      return direct.self();
    }

    @Override
    public void send(Address to, Message message) {
      DetourNetwork.this.send(to, message);
    }

    void receive(Address from, Parcel parcel) {
      switch (parcel) {
        case PassOn ask -> direct.send(ask.to, new PassedOn(from, ask.message, ask.bulky));
        case PassedOn passed -> open(from, passed);
      }
    }

    private void open(Address between, PassedOn parcel) {
      Message message;
      try {
        message = direct.level().read(new ByteReader(parcel.message));
      } catch (MalformedException e) {
        // Normal while this node is starting and does not yet listen for everything.
        LOG.debug("Dropped a message from {}: {}", parcel.from, e.getMessage());
        return;
      }
      deliver(through(between, parcel.from), message);
    }
  }
}
