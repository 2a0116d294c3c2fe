package io.evenkeel.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.http.Json;
import io.evenkeel.http.RestRequest;
import io.evenkeel.map.Command;
import io.evenkeel.map.Intent;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Wish;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The entries of one kind in the map's registry, as JSON under keys that share a prefix. */
public final class Registry<T> {
  private record Parsed<T>(Map<String, String> from, SortedMap<String, T> entries) {}

  private final Coordination coordination;
  private final String prefix;
  private final Class<T> type;
  private volatile Parsed<T> last = new Parsed<>(Map.of(), new TreeMap<>());

  public Registry(Coordination coordination, String prefix, Class<T> type) {
    this.coordination = coordination;
    this.prefix = prefix;
    this.type = type;
  }

  /** By key, as this router knows them. */
  public SortedMap<String, T> known() {
    Map<String, String> now = coordination.map().registry();
    Parsed<T> parsed = last;
    if (!parsed.from.equals(now)) {
      var entries = new TreeMap<String, T>();
      now.forEach(
          (key, text) -> {
            if (key.startsWith(prefix)) {
              entries.put(key.substring(prefix.length()), parse(text, type));
            }
          });
      parsed = new Parsed<>(now, entries);
      last = parsed;
    }
    return parsed.entries;
  }

  /** The same, with every change that was acknowledged before the call. */
  public SortedMap<String, T> latest() {
    coordination.latest().join();
    return known();
  }

  /** Returns false if the entry is not as expected. A null stands for no entry. */
  public boolean set(String key, @Nullable T expected, @Nullable T value, Permit permit) {
    return set(key, expected, value, Intent.none(), permit);
  }

  /** The same for a request. */
  public boolean set(
      String key, @Nullable T expected, @Nullable T value, Intent intent, Permit permit) {
    if (value != null) {
      checkReadable(key, text(value));
    }
    var command =
        new Command.SetEntry(
            prefix + key,
            expected == null ? null : storedText(key, expected),
            value == null ? null : text(value));
    Optional<Outcome.Rejected> rejected = coordination.submit(command, intent, permit);
    if (rejected.isPresent() && rejected.get().reason() == Outcome.Reason.INVALID) {
      throw ApiException.badRequest(rejected.get().detail());
    }
    return rejected.isEmpty();
  }

  /** That of a request to store its body under the key. */
  public Intent toSet(RestRequest request, String key) {
    var wish = Wish.of(pathOf(key), new String(request.body(), UTF_8));
    return new Intent(request.arrived(), List.of(wish));
  }

  /** That of a restore, as it stores an entry under the key. */
  public Intent toRestore(String key) {
    return Intent.ofNow(List.of(Wish.of(pathOf(key), "restored")));
  }

  /**
   * Removes the entries that {@code select} finds for those patterns, by calling {@code remove}
   * with each key. If it finds none, or throws a 404, no earlier request will bring one either.
   */
  public void removeAll(
      RestRequest request,
      List<String> patterns,
      Supplier<Collection<String>> select,
      BiConsumer<String, Intent> remove) {
    var intent =
        new Intent(
            request.arrived(), patterns.stream().map(this::pathOf).map(Wish::absent).toList());
    Collection<String> keys = coordination.plan(intent, request.permit(), select);
    if (keys.isEmpty() && coordination.note(intent, request.permit())) {
      keys = select.get();
    }
    keys.forEach(key -> remove.accept(key, intent));
  }

  private List<String> pathOf(String key) {
    return List.of("entry", prefix + key);
  }

  /** Throws a 400 unless every router, also of an earlier release, can read the entry back. */
  private void checkReadable(String key, String text) {
    if (Surrogates.hasHalf(key)) {
      throw ApiException.badRequest("[" + key + "] has half of a surrogate pair");
    }
    var _ = Json.MAPPER.convertValue(Json.parseObject(text.getBytes(UTF_8)), type);
  }

  /** The coordinators compare text, and a value that was read need not be written the same. */
  private String storedText(String key, T value) {
    String stored = coordination.map().registry().get(prefix + key);
    return stored != null && parse(stored, type).equals(value) ? stored : text(value);
  }

  public static String text(Object value) {
    return Surrogates.escaped(Json.MAPPER.valueToTree(value).toString());
  }

  public static <T> T parse(String text, Class<T> type) {
    return Json.MAPPER.convertValue(StrictJson.stored(text), type);
  }
}
