package io.evenkeel.coordinator;

import io.evenkeel.map.Wish;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request's wishes, by their paths. Two wishes contradict each other if their values differ,
 * and their paths {@linkplain Wish#mayMeet may meet} in every step that both have. The leader asks
 * that on the thread that sends its heartbeats, so it must not try every pair.
 */
final class WishTree {
  /** A pattern is tried against every name, so in a request with more each counts as "*". */
  private static final int MOST_WITH_PATTERNS = 32;

  private static final class Node {
    final Map<String, Node> names = new HashMap<>();
    final Map<String, Node> patterns = new HashMap<>();
    final Set<Long> valuesHere = new HashSet<>();
    final Set<Long> valuesFromHere = new HashSet<>();

    void add(List<String> path, long value) {
      valuesFromHere.add(value);
      if (path.isEmpty()) {
        valuesHere.add(value);
      } else {
        (isPattern(path.getFirst()) ? patterns : names)
            .computeIfAbsent(path.getFirst(), _ -> new Node())
            .add(path.subList(1, path.size()), value);
      }
    }

    boolean contradicts(List<String> path, long value) {
      if (!hasOtherThan(valuesFromHere, value)) {
        return false;
      }
      return path.isEmpty()
          || hasOtherThan(valuesHere, value)
          || childrenMeeting(path.getFirst())
              .anyMatch(child -> child.contradicts(path.subList(1, path.size()), value));
    }

    private Stream<Node> childrenMeeting(String step) {
      return Stream.concat(
          isPattern(step) ? meeting(names, step) : Stream.ofNullable(names.get(step)),
          meeting(patterns, step));
    }
  }

  private final Set<Wish> wishes;
  private final boolean widened;

  /** Made when it is first needed, since most requests race with none. */
  private @Nullable Node root;

  WishTree(List<Wish> wishes) {
    this.wishes = new HashSet<>(wishes);
    widened =
        wishes.stream().filter(wish -> wish.path().stream().anyMatch(WishTree::isPattern)).count()
            > MOST_WITH_PATTERNS;
  }

  int size() {
    return wishes.size();
  }

  private Node root() {
    if (root == null) {
      root = new Node();
      for (Wish wish : wishes) {
        root.add(pathOf(wish), wish.value());
      }
    }
    return root;
  }

  /** Two wishes that both requests have, as to remove an alias everywhere and add it, agree. */
  boolean contradicts(WishTree other) {
    return hasOwnWishAgainst(other) || other.hasOwnWishAgainst(this);
  }

  private boolean hasOwnWishAgainst(WishTree other) {
    return wishes.stream()
        .filter(wish -> !other.wishes.contains(wish))
        .anyMatch(wish -> other.root().contradicts(pathOf(wish), wish.value()));
  }

  private List<String> pathOf(Wish wish) {
    return widened
        ? wish.path().stream().map(step -> isPattern(step) ? "*" : step).toList()
        : wish.path();
  }

  private static Stream<Node> meeting(Map<String, Node> children, String step) {
    return children.entrySet().stream()
        .filter(child -> Wish.mayMeet(child.getKey(), step))
        .map(Map.Entry::getValue);
  }

  private static boolean hasOtherThan(Set<Long> values, long value) {
    return values.size() > (values.contains(value) ? 1 : 0);
  }

  private static boolean isPattern(String step) {
    return step.contains("*");
  }
}
