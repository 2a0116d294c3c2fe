package io.evenkeel.index.match;

import static org.apache.lucene.geo.GeoEncodingUtils.decodeLatitude;
import static org.apache.lucene.geo.GeoEncodingUtils.decodeLongitude;
import static org.apache.lucene.geo.GeoEncodingUtils.encodeLatitude;
import static org.apache.lucene.geo.GeoEncodingUtils.encodeLongitude;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Seeds;
import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.Slots;
import java.util.Random;
import org.apache.lucene.util.SloppyMath;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CircleTest {
  /** The edge passes just to one side of a box's corner, anywhere on Earth and at any size. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void noBoxIsJudgedAgainstOneOfItsPoints(long seed) {
    var random = new Random(seed);
    for (int round = 0; round < 100_000; round++) {
      long centre = near(point(90 * (random.nextInt(5) - 2) / 2.0, 180), random);
      long corner = near(centre, random);
      int[] box = box(corner, near(corner, random));
      double meters = meters(centre, corner);

      assertThat(circle(centre, meters + 0.01).touched(box, 0, 1)).isEqualTo(1);
      assertThat(circle(centre, Math.max(0, meters - 0.01)).surrounded(box, 0, 1)).isZero();
    }
  }

  @Test
  void boxesAHundredthFromTheEdgeOfAWideRadiusAreSettled() {
    long centre = point(60, 179);
    for (int bearing = 0; bearing < 360; bearing++) {
      double angle = Math.toRadians(bearing);
      long point =
          point(60 + 4 * Math.cos(angle), Math.IEEEremainder(179 + 8 * Math.sin(angle), 360));
      double meters = meters(centre, point);

      assertThat(circle(centre, 0.99 * meters).touched(box(point, point), 0, 1)).isZero();
      assertThat(circle(centre, 1.01 * meters).surrounded(box(point, point), 0, 1)).isEqualTo(1);
    }
  }

  private static long point(double latitude, double longitude) {
    return (long) encodeLatitude(latitude) << 32 | (encodeLongitude(longitude) & 0xFFFF_FFFFL);
  }

  private static double latitude(long point) {
    return decodeLatitude((int) (point >> 32));
  }

  private static double longitude(long point) {
    return decodeLongitude((int) point);
  }

  private static long near(long point, Random random) {
    double up = 180 * Math.pow(1e-6, random.nextDouble()) * random.nextGaussian();
    double across = 180 * Math.pow(1e-6, random.nextDouble()) * random.nextGaussian();
    return point(
        Math.clamp(latitude(point) + up, -90, 90),
        Math.IEEEremainder(longitude(point) + across, 360));
  }

  private static double meters(long a, long b) {
    return SloppyMath.haversinMeters(latitude(a), longitude(a), latitude(b), longitude(b));
  }

  private static Circle circle(long centre, double meters) {
    return new Circle(latitude(centre), longitude(centre), meters);
  }

  private static int[] box(long a, long b) {
    int[] boxes = new int[Boxes.BLOCK];
    boxes[0] = span(Boxes.north(a), Boxes.north(b));
    boxes[Slots.WORDS] = span(Boxes.east(a), Boxes.east(b));
    return boxes;
  }

  private static int span(int a, int b) {
    return Boxes.span(Math.min(a, b), Math.max(a, b));
  }
}
