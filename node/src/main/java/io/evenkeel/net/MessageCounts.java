package io.evenkeel.net;

import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.MessageTypes;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts this process's messages in one direction, and their bytes, by type. Thread-safe. */
final class MessageCounts {
  private static final Counter MESSAGES =
      counter("evenkeel_messages", "Messages to and from other nodes");
  private static final Counter BYTES =
      counter("evenkeel_message_bytes", "Bytes of messages to and from other nodes, before TLS");

  static final MessageCounts SENT = new MessageCounts("sent");
  static final MessageCounts RECEIVED = new MessageCounts("received");

  private record Series(CounterDataPoint messages, CounterDataPoint bytes) {}

  private final String direction;
  private final Map<String, Series> byType = new ConcurrentHashMap<>();

  private MessageCounts(String direction) {
    this.direction = direction;
  }

  void add(Message message, int bytes) {
    Series series = byType.computeIfAbsent(MessageTypes.of(message), this::series);
    series.messages.inc();
    series.bytes.inc(bytes);
  }

  private Series series(String type) {
    return new Series(MESSAGES.labelValues(direction, type), BYTES.labelValues(direction, type));
  }

  private static Counter counter(String name, String help) {
    return Counter.builder()
        .name(name)
        .help(help)
        .labelNames("direction", "type")
        .withoutExemplars()
        .register();
  }
}
