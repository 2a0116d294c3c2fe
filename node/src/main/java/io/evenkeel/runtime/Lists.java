package io.evenkeel.runtime;

import java.util.List;
import java.util.function.Function;

/** For the short lists of every search, where a stream costs more than the work that it does. */
public final class Lists {
  private Lists() {}

  /** As {@code list.stream().map(change).toList()}, but no result may be null. */
  @SuppressWarnings("unchecked") // The array holds only results.
  public static <T, R> List<R> map(List<T> list, Function<? super T, ? extends R> change) {
    Object[] results = new Object[list.size()];
    for (int i = 0; i < results.length; i++) {
      results[i] = change.apply(list.get(i));
    }
    return (List<R>) List.of(results);
  }
}
