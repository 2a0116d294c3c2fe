package io.evenkeel.runtime;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Behaves as a {@link LinkedHashMap} of strings, and becomes one past a few keys. Until then it is
 * a list, which is quicker to make and to ask for a key that it lacks. A request is mostly such
 * maps, and most options are absent. For one thread while it changes.
 */
public final class SmallMap<V> extends AbstractMap<String, V> {
  private static final int FEW = 12;

  private static final class Link<V> extends SimpleEntry<String, V> {
    private static final long serialVersionUID = 1;

    transient @Nullable Link<V> next;

    Link(String key, V value) {
      super(key, value);
    }
  }

  private @Nullable Link<V> first;
  private @Nullable Link<V> last;
  private int size;

  /** A bit for each key that has been put, chosen by its hash. */
  private long filter;

  private @Nullable Map<String, V> large;

  @Override
  public int size() {
    return large == null ? size : large.size();
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    if (large != null) {
      return large.get(key);
    }
    Link<V> link = find(key);
    return link == null ? null : link.getValue();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return large == null ? find(key) != null : large.containsKey(key);
  }

  private @Nullable Link<V> find(@Nullable Object key) {
    if (!(key instanceof String name) || (filter & (1L << name.hashCode())) == 0) {
      return null;
    }
    Link<V> link = first;
    while (link != null && !name.equals(link.getKey())) {
      link = link.next;
    }
    return link;
  }

  @Override
  public @Nullable V put(String key, V value) {
    if (large == null && size == FEW && !containsKey(key)) {
      large = new LinkedHashMap<>(this);
      first = null;
      last = null;
    }
    if (large != null) {
      return large.put(key, value);
    }
    Link<V> link = find(key);
    if (link != null) {
      return link.setValue(value);
    }
    link = new Link<>(key, value);
    follow(last, link);
    last = link;
    filter |= 1L << key.hashCode();
    size++;
    return null;
  }

  @Override
  public @Nullable V remove(@Nullable Object key) {
    return large == null ? super.remove(key) : large.remove(key);
  }

  private void follow(@Nullable Link<V> before, @Nullable Link<V> link) {
    if (before == null) {
      first = link;
    } else {
      before.next = link;
    }
  }

  @Override
  public Set<Entry<String, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return SmallMap.this.size();
      }

      @Override
      public Iterator<Entry<String, V>> iterator() {
        return large == null ? new Links() : large.entrySet().iterator();
      }
    };
  }

  private final class Links implements Iterator<Entry<String, V>> {
    private @Nullable Link<V> before;
    private @Nullable Link<V> given;
    private @Nullable Link<V> coming = first;

    @Override
    public boolean hasNext() {
      return coming != null;
    }

    @Override
    public Entry<String, V> next() {
      if (coming == null) {
        throw new NoSuchElementException();
      }
      before = given == null ? before : given;
      given = coming;
      coming = coming.next;
      return given;
    }

    @Override
    public void remove() {
      if (given == null) {
        throw new IllegalStateException();
      }
      follow(before, coming);
      last = coming == null ? before : last;
      given = null;
      size--;
    }
  }
}
