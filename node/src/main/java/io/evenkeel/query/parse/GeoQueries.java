package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.GeoPoint;
import io.evenkeel.schema.value.Units;
import java.util.ArrayList;
import java.util.List;

/** Queries on places. */
public final class GeoQueries {
  private enum Measure {
    ARC,
    PLANE
  }

  private static final int MOST_CORNERS = 10_000;

  private GeoQueries() {}

  static Node distance(ParseContext context, Options options) {
    double meters = radius(options.text("distance"), options);
    options.choice("distance_type", Measure.ARC); // As in OpenSearch, a radius is always an arc.
    boolean ignoreUnmapped = common(options);
    String path = options.soleRemaining("field");
    return within(context, path, GeoPoint.parse(options.require(path)), meters, ignoreUnmapped);
  }

  static double radius(String distance, Options options) {
    double meters = Units.meters(distance);
    if (meters == 0) {
      throw options.error("[distance] must be greater than zero");
    }
    return meters;
  }

  static Node within(
      ParseContext context, String path, GeoPoint centre, double meters, boolean ignoreUnmapped) {
    return isMapped(context, path, ignoreUnmapped)
        ? new Node.Distance(path, centre.latitude(), centre.longitude(), meters)
        : Node.NONE;
  }

  public static boolean isOnPlane(Options options) {
    return options.choice("distance_type", Measure.ARC) == Measure.PLANE;
  }

  static Node box(ParseContext context, Options options) {
    options.allowOnly("type", "memory");
    boolean ignoreUnmapped = common(options);
    String path = options.soleRemaining("field");
    Options sides = options.object(path);
    Node.Box box = sides.has("top") ? byEdges(path, sides) : byCorners(path, sides);
    sides.finish();
    if (box.top() < box.bottom()) {
      throw options.error("has its top below its bottom");
    }
    return isMapped(context, path, ignoreUnmapped) ? box : Node.NONE;
  }

  static Node polygon(ParseContext context, Options options) {
    boolean ignoreUnmapped = common(options);
    String path = options.soleRemaining("field");
    Options outline = options.object(path);
    List<GeoPoint> corners = new ArrayList<>();
    outline.list("points").forEach(point -> corners.add(GeoPoint.parse(point)));
    outline.finish();
    if (!corners.isEmpty() && !corners.getFirst().equals(corners.getLast())) {
      corners.add(corners.getFirst());
    }
    if (corners.size() <= 3 || corners.size() > MOST_CORNERS + 1) {
      throw options.error("needs from 3 to " + MOST_CORNERS + " [points]");
    }
    return isMapped(context, path, ignoreUnmapped)
        ? new Node.Polygon(
            path,
            corners.stream().map(GeoPoint::latitude).toList(),
            corners.stream().map(GeoPoint::longitude).toList())
        : Node.NONE;
  }

  private static Node.Box byEdges(String path, Options edges) {
    GeoPoint top = corner(edges, "top", "left");
    GeoPoint bottom = corner(edges, "bottom", "right");
    return new Node.Box(
        path, bottom.latitude(), top.latitude(), top.longitude(), bottom.longitude());
  }

  private static Node.Box byCorners(String path, Options corners) {
    boolean falling = corners.has("top_left");
    JsonNode top = corners.require(falling ? "top_left" : "top_right");
    JsonNode bottom = corners.require(falling ? "bottom_right" : "bottom_left");
    double left = GeoPoint.parse(falling ? top : bottom).longitude();
    double right = GeoPoint.northEastOf(falling ? bottom : top).longitude();
    return new Node.Box(
        path, GeoPoint.parse(bottom).latitude(), GeoPoint.northEastOf(top).latitude(), left, right);
  }

  private static GeoPoint corner(Options edges, String latitude, String longitude) {
    edges.require(latitude);
    edges.require(longitude);
    return new GeoPoint(edges.number(latitude, 0), edges.number(longitude, 0));
  }

  /** Reads the options that all geo queries have, and returns {@code ignore_unmapped}. */
  private static boolean common(Options options) {
    options.allowOnly("validation_method", "strict");
    return options.flag("ignore_unmapped", false);
  }

  static boolean isMapped(ParseContext context, String path, boolean ignoreUnmapped) {
    Mapped.Leaf field = context.searchable(path);
    if (field == null ? !ignoreUnmapped : !(field.type() instanceof FieldType.Geo)) {
      throw ParseContext.unfit("failed to find geo_point field [" + path + "]");
    }
    return field != null;
  }
}
