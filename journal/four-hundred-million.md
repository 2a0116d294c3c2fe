# Four hundred million listings

## A trial at a 48th of the size

**The question, written before it.** We can have 2,048 cores for under half an hour, once. Which shape can load 400M listings in that time and fit them, with minutes left to search: 2,000 servers, seven to a machine of six cores, or 288 servers with such a machine each?
One machine cannot say. The borrowed cores are slower, their tunnels cost CPU, and each has 4 GiB and a small disk. Our own disk has no room for 8M listings beside the other work.
The smallest cluster that answers is six such machines for each shape, with one router and one client, which is the large run's ratio.

## A trial of width

**The question, written before it.** Does a large server's load keep its pace on 36 machines, where bulks are cut into small parts, relays are in use and the slowest machine is slower? And does the whole script work, from choosing machines to the loss of some?
Six machines have none of that. 36 is the least with three ranges and five routers.
