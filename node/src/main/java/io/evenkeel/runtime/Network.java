package io.evenkeel.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One node's link to the others. A message may be lost, repeated or overtaken, never damaged. */
public interface Network {
  /** Takes the messages of one family. {@code from} is for replies, and may not be in the map. */
  @FunctionalInterface
  interface Receiver<M> {
    void receive(Address from, M message);
  }

  /** The address at which the others reach this node. */
  Address self();

  /** The level at which this node speaks. */
  FeatureLevel level();

  /** Sends without blocking. The message must not change afterwards. A node may send to itself. */
  void send(Address to, Message message);

  /**
   * The same, but the message may wait that long for the next one on its connection, and then
   * shares its packet. A packet costs both ends far more than a small message does.
   */
  default void sendWithin(Duration most, Address to, Message message) {
    send(to, message);
  }

  /**
   * Hands each message of a record class, or of every record under a sealed interface, to the
   * receiver on the executor. A class has one receiver; messages that have none are dropped.
   */
  <M extends Message> void listen(Class<M> family, Executor executor, Receiver<? super M> receiver);

  /**
   * Tells the listener when a connection is refused or breaks. It is a hint that saves waiting for
   * a timeout, and proves nothing: the node may be alive, and may have got what was sent.
   */
  void onUnreachable(Executor executor, Consumer<Address> listener);
}
