package io.evenkeel.http;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.SmallMap;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the route for a method and path. A literal segment wins over a placeholder. Immutable. */
final class RouteTable {
  /** A route, and the decoded values of its path's placeholders. */
  record Match(Route route, Map<String, String> placeholders) {}

  private record Target(Route route, List<String> pattern) {}

  private static final class Node {
    final Map<String, Node> literals = new HashMap<>();
    final Map<String, Target> byMethod = new TreeMap<>();
    @Nullable Node placeholder;

    Node child(String segment) {
      if (!segment.startsWith("{")) {
        return literals.computeIfAbsent(segment, _ -> new Node());
      }
      if (placeholder == null) {
        placeholder = new Node();
      }
      return placeholder;
    }
  }

  private final Node root = new Node();
  private final Set<String> probes = new HashSet<>();

  RouteTable(List<Route> routes) {
    for (Route route : routes) {
      route.paths().forEach(path -> add(route, path));
    }
  }

  private void add(Route route, Route.Path path) {
    if (route.isProbe()) {
      probes.add(path.pattern());
    }
    List<String> pattern = split(path.pattern());
    Node node = root;
    for (String segment : pattern) {
      node = node.child(segment);
    }
    if (node.byMethod.put(path.method(), new Target(route, pattern)) != null) {
      throw new IllegalArgumentException("two routes for " + path);
    }
  }

  /** Whether the URL is exactly a probe's, with any parameters. Nothing in it is decoded. */
  boolean isProbe(String url) {
    int query = url.indexOf('?');
    return probes.contains(query < 0 ? url : url.substring(0, query));
  }

  /** Throws a 400 for an unknown path, and a 405 for a known path with another method. */
  Match find(String method, String rawPath) {
    List<String> segments = split(rawPath);
    Node node = descend(root, segments, 0);
    if (node == null) {
      throw ApiException.badRequest(
          "no handler found for uri ["
              + rawPath
              + "] and method ["
              + method
              + "]: Evenkeel does not support this endpoint");
    }
    Target target = node.byMethod.get(method);
    if (target == null && method.equals("HEAD")) {
      target = node.byMethod.get("GET");
    }
    if (target == null) {
      throw new ApiException(
          405,
          "illegal_argument_exception",
          "Incorrect HTTP method for uri ["
              + rawPath
              + "] and method ["
              + method
              + "], allowed: "
              + node.byMethod.keySet());
    }
    return new Match(target.route(), placeholders(target.pattern(), segments));
  }

  private static @Nullable Node descend(@Nullable Node node, List<String> segments, int depth) {
    if (node == null || depth == segments.size()) {
      return node == null || node.byMethod.isEmpty() ? null : node;
    }
    String segment = segments.get(depth);
    Node found = descend(node.literals.get(segment), segments, depth + 1);
    boolean namesAnEndpoint = depth == 0 && segment.startsWith("_") && !segment.equals("_all");
    return found != null || namesAnEndpoint || segment.isEmpty()
        ? found
        : descend(node.placeholder, segments, depth + 1);
  }

  private static Map<String, String> placeholders(List<String> pattern, List<String> segments) {
    var values = new SmallMap<String>();
    for (int i = 0; i < pattern.size(); i++) {
      String name = pattern.get(i);
      if (name.startsWith("{")) {
        String raw = segments.get(i);
        values.put(
            name.substring(1, name.length() - 1),
            raw.indexOf('%') < 0 ? raw : new QueryStringDecoder(raw).path());
      }
    }
    return values;
  }

  /** Drops the leading slash and a trailing one. Empty segments between two slashes stay. */
  private static List<String> split(String path) {
    var segments = new ArrayList<String>(4);
    for (int start = path.startsWith("/") ? 1 : 0; start < path.length(); ) {
      int slash = path.indexOf('/', start);
      int end = slash < 0 ? path.length() : slash;
      segments.add(path.substring(start, end));
      start = end + 1;
    }
    return segments;
  }
}
