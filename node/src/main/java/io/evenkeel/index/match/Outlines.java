package io.evenkeel.index.match;

import io.evenkeel.index.segment.NumberField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.schema.LuceneLayout;
import java.util.List;
import org.apache.lucene.geo.Component2D;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.geo.Polygon;

/** Areas whose points are tested one by one, once a box or a circle has ruled most out. */
final class Outlines {
  private Outlines() {}

  static Clause polygon(NumberField field, Node.Polygon node, Scratch scratch) {
    var polygon = new Polygon(unboxed(node.latitudes()), unboxed(node.longitudes()));
    Component2D shape = LatLonGeometry.create(polygon);
    var box =
        new Node.Box(node.field(), polygon.minLat, polygon.maxLat, polygon.minLon, polygon.maxLon);
    int steps = node.latitudes().size() / 64;
    return AllOf.of(
        Rectangle.clause(field, box, scratch),
        new ValueClause(
            field,
            point -> {
              scratch.budget.spend(steps);
              return shape.contains(
                  GeoEncodingUtils.decodeLongitude((int) point),
                  GeoEncodingUtils.decodeLatitude((int) (point >> 32)));
            },
            scratch));
  }

  private static double[] unboxed(List<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).toArray();
  }

  static Clause ring(NumberField field, Node.Ring ring, boolean onPlane, Scratch scratch) {
    Clause around =
        ring.toMeters() > GeoUtils.EARTH_MEAN_RADIUS_METERS
            ? Clause.ALL
            : AreaClause.of(
                field,
                new Circle(ring.latitude(), ring.longitude(), Math.max(0, ring.toMeters()) + 1),
                scratch);
    return AllOf.of(
        around,
        new ValueClause(
            field,
            point -> {
              double meters =
                  onPlane
                      ? LuceneLayout.planeMeters(ring.latitude(), ring.longitude(), point)
                      : LuceneLayout.meters(ring.latitude(), ring.longitude(), point);
              return meters >= ring.fromMeters() && meters < ring.toMeters();
            },
            scratch));
  }
}
