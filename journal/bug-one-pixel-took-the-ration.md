# One pixel used up the other audiences' ration

**Found by** reading, when live audiences were designed.

**How it showed.** After 80 million calls of one pixel, every audience with over 100,000 additions that day lost the rest, and the campaigns that blocked it stopped.

**Cause.** The large audiences shared one limit.

**Fix.** From format 10 an audience's ration is eight times what is left of 90 million. One alone still gets 80 million, and leaves the next 8.9 million. Every call that the old rule took is still taken. The last 10 million are for small audiences.

**Tests.** `LiveAudienceFeedTest` runs both rules under a ration of 10,000.

**Cost.** Floods of several pixels at once still leave the others less, and the small audiences' reserve is half what it was.
