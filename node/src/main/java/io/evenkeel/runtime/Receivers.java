package io.evenkeel.runtime;

import io.evenkeel.wire.Codec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The receiving half of a {@link Network}: who listens for what. */
public abstract class Receivers implements Network {
  private final Map<Class<?>, Receiver<Message>> receivers = new ConcurrentHashMap<>();
  private final List<Consumer<Address>> unreachable = new CopyOnWriteArrayList<>();
  private final FeatureLevel level = new FeatureLevel();

  @Override
  public final FeatureLevel level() {
    return level;
  }

  @Override
  public final <M extends Message> void listen(
      Class<M> family, Executor executor, Receiver<? super M> receiver) {
    Receiver<Message> hop =
        (from, message) -> executor.execute(() -> receiver.receive(from, family.cast(message)));
    for (Class<?> variant : Codec.variantsOf(family)) {
      if (receivers.putIfAbsent(variant, hop) != null) {
        throw new IllegalStateException(variant.getName() + " already has a receiver");
      }
    }
    Codec.accept(family);
  }

  @Override
  public final void onUnreachable(Executor executor, Consumer<Address> listener) {
    unreachable.add(address -> executor.execute(() -> listener.accept(address)));
  }

  protected final void deliver(Address from, Message message) {
    Receiver<Message> receiver = receivers.get(message.getClass());
    if (receiver != null) {
      receiver.receive(from, message);
    }
  }

  protected final void reportUnreachable(Address address) {
    unreachable.forEach(listener -> listener.accept(address));
  }
}
