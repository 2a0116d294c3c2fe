package io.evenkeel.tools.corpus;

import java.util.ArrayList;
import java.util.List;

/** One of 50 real cities, or of 1,950 made-up suburbs and towns around them. */
record Place(String name, double latitude, double longitude) {
  private static final int COUNT = 2_000;
  private static final int FIRST_NAME_RANK = 100_000;
  private static final Zipf SHARES = new Zipf(COUNT, 0.85);
  static final List<Place> ALL = makeAll();

  static int draw(Dice dice) {
    return SHARES.draw(dice);
  }

  private static List<Place> makeAll() {
    List<Place> cities = BundledLists.text("cities.txt").lines().map(Place::parse).toList();
    var places = new ArrayList<>(cities);
    var dice = new Dice(0, Dice.Purpose.TOWNS, 0);
    while (places.size() < COUNT) {
      Place city = dice.oneOf(cities);
      double spreadDegrees = dice.percent(50) ? 0.2 : 1.2;
      places.add(
          new Place(
              Vocabulary.capitalized(FIRST_NAME_RANK + places.size()),
              city.latitude + spreadDegrees * dice.bell(),
              city.longitude + spreadDegrees * dice.bell()));
    }
    return List.copyOf(places);
  }

  private static Place parse(String line) {
    String[] cells = line.split(",", -1);
    return new Place(cells[0], Double.parseDouble(cells[1]), Double.parseDouble(cells[2]));
  }
}
